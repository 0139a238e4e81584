# A table with a lost snapshot could not be dropped

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `consentry table drop` said that the table does not exist, while appends were refused for not matching it.
- **Cause:** The client took the snapshot id from the listing, which omits such a table.
- **Fix:** For an unlisted table, the client sends an empty id, and repeats the request with the id that the refusal returns.
- **Cost:** One more request for an unlisted table.
- **Test:** `tests/simulation/tables/test_lost_snapshots.py::test_drop_without_a_snapshot_id_learns_that_of_a_lost_snapshot`
- **Failed attempts:** None.
