# `node restore` failed from a read-only snapshot

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The command could not open `node.lock`.
- **Cause:** The exclusive lock needs a writable file.
- **Fix:** Backups and restores take a shared lock.
- **Cost:** None.
- **Test:** `tests/unit/node/test_backup.py::test_snapshot_on_read_only_storage_can_be_restored`
- **Failed attempts:** None.
