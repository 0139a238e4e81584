# Purged values stayed in a redo log after a rollback, and in the copy of a corrupt one

- **Found by:** a model-run review of the files that the redaction covers. Unit tests show both cases; neither was shown on real nodes.
- **Symptom:** A card number that a node had received under release 0.6.0 stayed in `ledger.db-redo0` or its `.corrupt` copy after the upgrade.
- **Cause:** The redaction looked only at the last row of each key in the replayed log, and not at the copies.
- **Fix:** Each start [searches all intact frames, and redacts the copies in place](../part-bounds.md).
- **Cost:** Each start decodes the redo log once more. The damaged frames of a copy lose their digits.
- **Test:** `tests/unit/ledger/test_redaction.py`
