# A purged row's values stayed in every ledger

- **Found by:** a model-run test of table changes, which searched the nodes' files after a purge.
- **Symptom:** The card number and date of birth of a row that was appended alone were in `ledger.db` and its redo log on every node.
- **Cause:** Each `part/` record had the minimum and maximum of its numeric and time columns as text. Records are immutable, and a purge only closes them.
- **Fix:** [The bounds are encrypted](../part-bounds.md) with a key that is derived from the part's file. A replica redacts the
  records of release 0.6.0 when it receives them, and its own files when it starts. The first node replaces the archive's files.
- **Cost:** See the same entry.
- **Test:** `tests/unit/ledger/test_redaction.py`, `tests/simulation/tables/test_purged_bounds.py`
