# `node backup` printed a traceback for a disk error

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** It exited with 1 and a raw SQLite exception.
- **Cause:** Only opening the copied ledger converted SQLite's errors.
- **Fix:** Marking and verifying it do too, and name the file.
- **Cost:** None.
- **Test:** `tests/unit/node/test_backup.py::test_sqlite_error_of_a_backup_names_the_ledger`
- **Failed attempts:** None.
