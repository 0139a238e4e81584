# An interval in a list lost its nanoseconds

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 1,000,000,999 ns loaded as one second.
- **Cause:** Only top-level intervals were checked.
- **Fix:** Every nested array of intervals is checked.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_column_that_arrow_would_change_is_refused`
- **Failed attempts:** None.
