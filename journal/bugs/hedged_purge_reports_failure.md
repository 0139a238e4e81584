# A purge took effect, but its call raised an error

- **Found by:** a model-run test of table changes.
- **Symptom:** The client got `not_found` for a blob, and no list of stored results.
- **Cause:** One copy deleted the parts that the other was reading, whose error was final.
- **Fix:** The copies of a request agree on the result of its checks before any of them writes (`ledger/requests.py`). A
  change whose parts another purge has deleted starts again from the current snapshot.
- **Cost:** One more Paxos round and one more ledger record per request; time not measured.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_copy_of_a_purge_succeeds_although_the_other_copy_deleted_its_input`
- **Failed attempts:** None.
