# A node with `storage_error` kept purged and revoked data

- **Found by:** a model-run test of disk faults.
- **Symptom:** A part with an erased row, a revoked result and retained cells stayed on its disk.
- **Cause:** It learned of deletions only from its own replica, which stored no record any more.
- **Fix:** Such a node reads the deletions of its files from a majority: of parts and results every 20 s, and of cells
  and saved steps every minute.
- **Cost:** One read per 500 files and period, while the error lasts.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_node_that_cannot_write_its_ledger_deletes_purged_parts`
- **Failed attempts:** None.
