# `node backup` succeeded after a failed write of `ledger.db`

- **Found by:** a model-run test of disk faults.
- **Symptom:** The command exited with 0, and the backup could not be restored.
- **Cause:** SQLite opened the copy before it was synced. Its checkpoint received the one error that Linux reports, and
  discarded it.
- **Fix:** The copy is synced before SQLite opens it.
- **Cost:** None.
- **Test:** `tests/unit/node/test_backup.py::test_failed_write_is_reported_before_sqlite_can_discard_it`
- **Failed attempts:** None.
