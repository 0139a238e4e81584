# A backup succeeded although a corrupt frame had cut off its log

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** With one zeroed sector in the redo log of a running node, `backup` exited with 0 and had 2 or 3 of 10 loads.
- **Cause:** The online copy never looked for frames behind the one that stopped the replay. For a stopped node, the history's
  completion record hid that the ledger had become uninitialized.
- **Fix:** The online copy is repeated while a later frame exists, since a concurrent write can look the same, and fails after 20
  tries. The backup of a node that is uninitialized fails, which includes a replacement in its recovery.
- **Cost:** Such a backup takes 10 s to fail. A restored node that has started has no successful backup until it has recovered.
- **Test:** `tests/unit/node/test_backup_redo_log.py`
- **Failed attempts:** None.
