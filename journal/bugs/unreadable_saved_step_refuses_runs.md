# An unreadable sector in a saved step refused every matching run

- **Found by:** a model-run test of disk faults.
- **Symptom:** Each was refused "probably for lack of memory".
- **Cause:** The worker mapped the file, and ended with SIGBUS three times.
- **Fix:** Stored objects are read with `pread`, so the step counts as damaged and is computed again.
- **Cost:** One more copy of each record; not measured.
- **Test:** `tests/unit/escrow/test_unreadable_objects.py`
- **Failed attempts:** None.
