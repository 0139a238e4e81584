# A rollback went unnoticed if the witness's keeper had joined after the snapshot

- **Found by:** a model-run test of races between requests.
- **Symptom:** The keeper was added again, was never asked, and received a revoked table.
- **Cause:** The ledger listed the members that had not answered at the cold start, so a later member counted as asked.
- **Fix:** It lists those that have answered since the latest cold start. Every other member is asked.
- **Cost:** One call and one record per peer and cold start.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_member_that_joins_after_a_cold_start_is_asked`
- **Failed attempts:** None.
