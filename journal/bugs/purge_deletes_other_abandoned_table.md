# A purge deleted another table's parts in `abandoned/`

- **Found by:** a model-run review of purges. No release had it.
- **Symptom:** A purge of `payments` deleted the abandoned parts of two tables with similar columns, and kept its own part from
  a replacement with other columns.
- **Cause:** A part's file does not name its table, so the purge compared column names.
- **Fix:** A node that sets its ledger aside writes each table's parts and columns to `tables.json`. Only parts that no
  snapshot of that ledger has are still matched by columns, like other unused uploads.
- **Cost:** The node reads all catalog versions and snapshots once at that time. Not measured.
- **Test:** `tests/integration/operations/test_histories.py::test_purge_selects_abandoned_parts_by_their_table_and_not_their_columns`
- **Failed attempts:** The first version skipped directories that had been written before it, as a model-run test found. They
  are now converted, and matched by columns (`tests/unit/node/test_abandoned.py`).
