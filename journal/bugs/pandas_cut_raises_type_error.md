# A `pandas.cut` column raised a bare `TypeError`

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** The error named no column, even if the column was not selected.
- **Cause:** Arrow cannot read a dictionary of that extension type back from its own stream.
- **Fix:** The column is left out of the temporary copy, and refused by name if it is selected.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_column_that_arrow_would_change_is_refused`
- **Failed attempts:** None.
