# A pandas column without values became `DOUBLE`

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A later 18-digit reference was rounded, and later text was refused.
- **Cause:** pandas gives such a column the type `float64`.
- **Fix:** A `float64` column of only NaN gets the type `"NULL"`.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_pandas_column_without_values_has_no_type`
- **Failed attempts:** The first fix changed the type before expressions read it, so `round(fee, 2)` became an integer.
  A model-run test of it found that.
