# `fetch_pandas` cast columns with one name to one type

- **Found by:** a model-run test of the clients.
- **Symptom:** A timestamp became a date, and '000123' became 123.
- **Cause:** Arrow looks up pandas types by column name.
- **Fix:** The columns have unique names during the conversion.
- **Cost:** None.
- **Test:** `tests/unit/api/test_outputs.py::test_pandas_columns_with_one_name_keep_their_types`
- **Failed attempts:** None.
