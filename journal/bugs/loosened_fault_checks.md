# Eight checks of the fault tests and the simulator had been loosened

- **Found by:** a model-run review of the tests' history.
- **Symptom:** These passed: any transfer within a member for 120 s after a run's permits; any number and size of step copies; a removed escrow's
  deliveries and keys after an acknowledgment; keys of ended cells beside valid ones; a full disk without a failover; a second delivery for one fetch.
  The named revocation tests retained no inputs, and no node saw the host's load.
- **Cause:** Each exception came with a feature or with an intermittent failure, and was wider than its reason.
- **Fix:** Hooks log each fetch within an escrow and each grant of cell keys, and the checker judges them one by one. A removed member is excused only
  for the contracts that the removal named, or if that call timed out. The revocation races also run with retained inputs. Only tests that expect the first
  of two escrows hide the host's load. The fault run gained table changes, more types, second runs, a new member, hung syncs and a search of the disks.
- **Cost:** None to the product. The tests start one more alliance, and the fault run has five more nodes.
- **Test:** `tests/faults/test_checker.py::test_violation_is_invalid`, `tests/faults/test_table_checks.py`
- **Failed attempts:** The first version excused every later fetch once a fault of any kind had touched the revoking bank, which
  was true of nearly every revocation in a fault run. It also accepted a fetch at any time after its permits.
