# The export of an hour without rows could not declare `complete_through`

- **Found by:** a model-run trial of the hourly monitor.
- **Symptom:** The hourly load command failed on an empty JSON Lines file, and on a CSV header with `--derive`. Windows then waited.
- **Cause:** An empty JSON Lines file has no columns. Columns without values have no types, so a derived expression did not bind.
- **Fix:** An append or upsert of a source without columns has those of the table. Without rows, a derived column has the table's type, if the header has each of its inputs.
  A first load or a replacement from an empty JSON Lines file is still refused.
- **Cost:** A load with `derive` reads its first row once more.
- **Test:** `tests/integration/loading/test_empty_exports.py`.
