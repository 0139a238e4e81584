# One failed write of `ledger.db` destroyed records that had long been synced

- **Found by:** a model-run test of disk faults.
- **Symptom:** After a clean restart, the database was malformed.
- **Cause:** A checkpoint that a reader cuts short counts its pages as copied without a sync. After the next sync had
  failed, SQLite wrote only the other pages, and reset the WAL.
- **Fix:** Each checkpoint waits for the running read and copies the whole WAL, so one that follows a failure writes
  every page again.
- **Cost:** Not measured.
- **Test:** `tests/unit/ledger/test_corruption.py::test_running_read_causes_no_partial_copy_of_the_wal`
- **Failed attempts:** None.
