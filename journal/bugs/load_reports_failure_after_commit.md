# A load failed although that call had appended its rows

- **Found by:** a model-run test of table changes.
- **Symptom:** After a lost reply and a deletion, the error advised loading the rows again.
- **Cause:** The node could not tell the client's retry from a later repetition of the idempotency key.
- **Fix:** A retry has the request id of its call, and gets the recorded outcome.
- **Cost:** One more Paxos round and one more ledger record per request; time not measured.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_copy_of_a_committed_load_succeeds_after_a_deletion`
- **Failed attempts:** None.
