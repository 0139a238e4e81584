# A node that was cut off during an upload kept the rows after a purge

- **Found by:** a model-run check of clients' requests under faults.
- **Symptom:** The purge succeeded, and that node still had the Parquet file minutes after the partition.
- **Cause:** The file was not removed if its ledger record failed, and the cleanup after later failures needed a majority.
- **Fix:** Any failure while a part is created removes the local file.
- **Cost:** None.
- **Test:** `tests/simulation/tables/test_purge_leftovers.py::test_node_that_is_cut_off_during_an_upload_keeps_no_file`
- **Failed attempts:** None.
