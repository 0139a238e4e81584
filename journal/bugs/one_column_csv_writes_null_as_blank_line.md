# A CSV result of one column had blank lines for NULL rows

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** Readers found 49 of 100 rows.
- **Cause:** NULL is an empty field, and readers skip empty lines.
- **Fix:** The command line and the console write such a row as `""`, which `table load` reads as a row.
- **Cost:** In a file of one text column, NULL and empty text look alike.
- **Test:** `tests/unit/api/test_outputs.py::test_csv_file_of_one_column_keeps_its_null_rows`
- **Failed attempts:** None.
