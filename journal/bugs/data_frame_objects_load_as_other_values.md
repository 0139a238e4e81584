# Objects in a data frame loaded as other values

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** Polars UUIDs became memory addresses, the period 2026-02 became 673, and a datetime after a date lost its
  time.
- **Cause:** Any Arrow export was trusted.
- **Fix:** These columns are refused by name, and so are nanoseconds and zones that a column of objects would lose. An
  export's own error is an `InvalidRequestError`.
- **Cost:** One pass in Python over each column of date or time objects.
- **Test:** `tests/unit/loading/test_exact_values.py::test_column_that_its_export_would_change_is_refused`
- **Failed attempts:** The first fix missed nested values, and integers among dates, which a model-run test of it found.
