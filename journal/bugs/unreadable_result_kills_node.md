# An unreadable sector in a result killed the node

- **Found by:** a model-run test of disk faults.
- **Symptom:** The process ended with SIGBUS during a fetch.
- **Cause:** Stored objects were mapped into memory.
- **Fix:** They are read with `pread`. A failed read of a result makes the node verify its copy, and replace it from a
  peer. An unreadable file counts as corrupt.
- **Cost:** One more copy of each record; not measured.
- **Test:** `tests/unit/escrow/test_unreadable_objects.py`
- **Failed attempts:** None.
