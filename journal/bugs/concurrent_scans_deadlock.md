# Concurrent runs over one large fragment deadlocked the owner's scanners

- **Found by:** a model-run test under load.
- **Symptom:** Up to 9 of 12 equal joins stayed `running`, and no scanner used CPU time.
- **Cause:** A stream's first task gave up its scanner to wait for another run's equal scan, whose output was then too
  large to cache. Meanwhile its later tasks took every scanner, and held them while they waited for the first.
- **Fix:** Every 2 s, a stream whose first task has no output cancels its later tasks if one of them holds a scanner.
- **Cost:** The cancelled tasks are scanned again; not measured.
- **Test:** `tests/unit/owner/test_transfer_stalls.py`
- **Failed attempts:** None.
