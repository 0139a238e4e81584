# A flipped bit in a merged part changed an earlier load on all nodes

- **Found by:** a model-run test of disk faults.
- **Symptom:** The healthy nodes returned a wrong sum.
- **Cause:** A new part's checksum was computed from what the disk returned.
- **Fix:** Uploads, merges and rewrites compute it before the write, and fail as retryable if the file differs.
- **Cost:** A merge or rewrite holds its output in memory; not measured.
- **Test:** `tests/simulation/tables/test_new_parts.py`
- **Failed attempts:** None.
