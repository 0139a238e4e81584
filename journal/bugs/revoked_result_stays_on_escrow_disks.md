# A revoked result stayed on an escrow's disks despite its receipt

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** 94 of 120 results that were revoked during their replication were still on disk.
- **Cause:** A node applied a deletion once, when its record arrived.
- **Fix:** After each write of a blob's file, the node checks for its deletion record.
- **Cost:** One local lookup per write.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_download_that_ends_after_its_deletion_is_removed`
- **Failed attempts:** None.
