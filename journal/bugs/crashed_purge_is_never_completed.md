# A purge whose node crashed stayed half applied

- **Found by:** a model-run test of request histories under faults.
- **Symptom:** The purge was audited, but a saved step remained and a run delivered the purged row.
- **Cause:** Only the request's handler stopped runs and deleted copies.
- **Fix:** The catalog version of a purge opens a record. Any node completes a purge whose record stays open.
- **Cost:** None.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_another_node_completes_a_purge_in_batches`
- **Failed attempts:** None.
