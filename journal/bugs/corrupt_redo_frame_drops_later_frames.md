# A corrupt frame of the redo log silently dropped the later ones

- **Found by:** a model-run review of the ledger's storage.
- **Symptom:** The replica lost synced records, and still counted as intact.
- **Cause:** The replay took every invalid frame for a torn last write.
- **Fix:** A valid later frame proves the loss. The replica then counts as restored from a backup: it catches up from
  its peers, or waits for `end-recovery` and a hold. Damage to the very last frame cannot be told from a torn write, and
  counts as an old disk.
- **Cost:** Not measured.
- **Test:** `tests/unit/ledger/test_corruption.py::test_corrupt_frame_marks_the_replica_as_old`
- **Failed attempts:** None.
