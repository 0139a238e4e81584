# Damage to both copies of an index entry or of the last redo frame is not detected (a limit)

- **Found by:** a model-run review of the ledger's storage.
- **Symptom:** A listing omits a record until the next start. After a crash, a member's only node loses its last write.
- **Cause:** A query only compares the two indexes. Two corrupt copies of the last frame equal an interrupted write.
- **Fix:** None; see [durability](../limits/durability.md#damaged-disks).
- **Test:** The last two tests of `tests/unit/ledger/test_only_replica.py`, which assert this behaviour
- **Failed attempts:** None. Rejected: a third copy only moves the limit. Treating an interrupted write as damage would put a
  member on hold after an ordinary power cut.
