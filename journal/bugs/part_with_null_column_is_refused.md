# Nodes refused a part with a column of the NULL type

- **Found by:** a model-run test of the 0.6.0 client against new nodes.
- **Symptom:** A CSV file with an empty column was refused for "values that contradict the file's statistics".
- **Cause:** The check casts each bound to the column's type. DuckDB cannot cast to NULL, and every error counts as wrong statistics.
- **Fix:** Such a column passes if it states no bounds. Its null count, and every other column, are checked as before.
- **Test:** `test_upload_may_have_a_column_of_the_null_type` in `tests/integration/engine/test_wrong_statistics.py`.
