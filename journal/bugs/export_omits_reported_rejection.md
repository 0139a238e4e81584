# An audit export omitted a rejection that was already reported

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** 9 of 30 exports lacked the decision.
- **Cause:** A chosen record reached the other replicas only in the background, and listings read no votes.
- **Fix:** The ledger appends each chosen audit record to a majority before `decide` returns.
- **Cost:** One more ledger round and sync for each such record. Decisions on contracts are instead
  [found by their votes](../ledger-rounds.md).
- **Test:** `tests/simulation/ledger/test_recovery.py::test_decided_audit_record_is_listed_by_every_majority`
- **Failed attempts:** None.
