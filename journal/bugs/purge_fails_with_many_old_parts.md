# A table with over 31,000 old parts could not be purged

- **Found by:** a model-run test of table changes.
- **Symptom:** The purge exceeded the size limit of a ledger write.
- **Cause:** Its snapshot listed every old part and snapshot.
- **Fix:** It lists only the table's column names. The parts and snapshots are derived from the catalog's history, and
  handled in batches.
- **Cost:** None.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_size_of_a_purge_record_is_independent_of_the_history`,
  `tests/simulation/tables/test_purged_files.py::test_another_node_completes_a_purge_in_batches`
- **Failed attempts:** None.
