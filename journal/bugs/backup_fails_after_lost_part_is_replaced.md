# Backups failed for a month after the table of a lost part was replaced

- **Found by:** a model-run test of the changes to recovery.
- **Symptom:** Each `node backup` exited with 1.
- **Cause:** The new check required the parts of every earlier table version.
- **Fix:** A file that every node has reported missing counts only while a current table needs it.
- **Cost:** None.
- **Test:** `tests/unit/node/test_backup.py::test_backup_needs_no_file_that_nothing_uses`
- **Failed attempts:** None.
