# A failed sync of `ledger.db` went unnoticed

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The node stayed `ready`, acknowledged writes and logged nothing.
- **Cause:** SQLite's automatic checkpoint discards its errors.
- **Fix:** The node runs the checkpoints itself. A failed sync of the database or its WAL gives `storage_error` until a
  restart.
- **Cost:** Not measured.
- **Test:** `tests/unit/ledger/test_corruption.py::test_failed_sync_of_the_database_stops_all_writes`
- **Failed attempts:** None.
