# Every backup failed without naming the table whose snapshot was lost

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `node backup` blamed `ledger.db` and advised a repetition, which failed too.
- **Cause:** The check reported only files.
- **Fix:** It names the table to replace or drop.
- **Cost:** None.
- **Test:** `tests/unit/node/test_backup.py::test_backup_of_a_ledger_with_a_gap_fails`
- **Failed attempts:** None.
