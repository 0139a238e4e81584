# The backup of a replacement that had not copied the ledger reported success

- **Found by:** a model-run review of the operator's tools.
- **Symptom:** `node backup` exited with 0 for an empty or partial ledger.
- **Cause:** It checked only the files that this ledger listed.
- **Fix:** A ledger that is neither initialized nor has a complete history counts as partial, so `backup` exits with 1 and
  `restore` warns.
- **Cost:** `restore` also warns for the backup of a new member that has never started.
- **Test:** `tests/unit/node/test_backup.py::test_backup_of_a_replacement_needs_the_whole_ledger`
- **Failed attempts:** None.
