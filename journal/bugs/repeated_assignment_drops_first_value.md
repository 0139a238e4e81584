# A repeated `--derive`, `--type`, `--rename` or `--param` dropped the first value

- **Found by:** a model-run test of the command line.
- **Symptom:** `--derive a=1 --derive a=2` applied only the second expression. Two spellings of one column in `schema`
  did the same.
- **Cause:** The pairs were collected in a dictionary.
- **Fix:** Two different values for one name are an error. `--type` still overrides the schema file.
- **Cost:** Such commands are refused.
- **Test:** `tests/unit/api/test_cli.py::test_two_values_for_one_name_are_refused`,
  `tests/unit/loading/test_option_scope.py::test_two_types_for_one_column_are_refused`
- **Failed attempts:** None.
