# A run was refused for good if its escrow's roster lacked an owner

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** It ended as `execution_failed`.
- **Cause:** The escrow's `NotFoundError` counted as final.
- **Fix:** The escrow replies that it waits, with the reason `roster`.
- **Cost:** The run waits until the entry is added, or the contract expires.
- **Test:** `tests/simulation/alliance/test_lasting_approvals.py::test_run_waits_while_a_roster_lacks_an_owner`
- **Failed attempts:** None.
