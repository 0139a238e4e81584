# One corrupt record in the only backup prevented the member's restore

- **Found by:** a model-run test of the changes to recovery.
- **Symptom:** The replacements never finished copying the ledger, so `end-recovery` failed.
- **Cause:** With verified checksums, the restored node refused to send the record, and no other node had it.
- **Fix:** `backup` and `restore` omit corrupt records from their copy, and report that. The copy counts as old, so it
  pulls them from any peer, or the member goes on hold.
- **Cost:** None.
- **Test:** `tests/unit/node/test_backup.py::test_backup_of_a_corrupt_record_fails`
- **Failed attempts:** None.
