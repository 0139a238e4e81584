# A `float16` among Python integers was truncated

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** An object column of `numpy.float16(1.5)` and 3 loaded as 1 and 3.
- **Cause:** Arrow infers an integer type, and only inferred times were checked.
- **Fix:** Inferred integers are checked too, in loads and in the results of functions.
- **Cost:** One pass over the Python values of such a column.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_column_that_arrow_would_change_is_refused`
- **Failed attempts:** None.
