# A power loss lost renewed certificates and audit exports

- **Found by:** a model-run test of disk faults.
- **Symptom:** The files were missing or empty, although their commands had succeeded.
- **Cause:** Both were renamed into place without a sync.
- **Fix:** Every file that a command replaces atomically is synced, with its directory.
- **Cost:** Two syncs per output file; not measured.
- **Test:** `tests/unit/node/test_durable_files.py`
- **Failed attempts:** None.
