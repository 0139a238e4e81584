# A first start with 3 MiB free left a node unable to write

- **Found by:** a model-run test of upgrades on full disks.
- **Symptom:** The rewrite of the ledger failed, as documented, but so did every later write. Release 0.6.0 served with 64 KiB free.
- **Cause:** The rewrite truncated the preallocated redo log, and its own writes then took that space.
- **Fix:** It starts only with twice the database's size, plus 16 MiB, free.
- **Cost:** None measured.
- **Test:** `test_start_on_a_full_disk_keeps_the_redo_log_and_redacts_at_the_next_start` in `tests/unit/ledger/test_redaction.py`
