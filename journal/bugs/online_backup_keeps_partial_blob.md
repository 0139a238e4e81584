# An online backup kept the partial copy of a deleted result

- **Found by:** a model-run test of the fix for deletions during a backup.
- **Symptom:** The backup failed, in about 1 of 65 under revocations and purges.
- **Cause:** The first pass copied a file while it was written. The second found a copy, and so looked for no deletion record.
- **Fix:** A copy counts only if it has the recorded size.
- **Cost:** One more `stat` per file.
- **Test:** `test_online_backup_succeeds_if_a_blob_is_deleted_meanwhile`, with `is_partly_copied`
