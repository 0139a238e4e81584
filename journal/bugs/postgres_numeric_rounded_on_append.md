# A `numeric` was rounded into a floating-point column

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 1234567.89 was stored as 1234567.9.
- **Cause:** Such a column is text internally, and text may be rounded to `FLOAT` or `DOUBLE`.
- **Fix:** A decimal source must keep its significant digits.
- **Cost:** A pattern match for each such value; not measured.
- **Test:** `tests/integration/loading/test_postgres.py::test_numeric_is_not_rounded_to_floating_point`
- **Failed attempts:** None.
