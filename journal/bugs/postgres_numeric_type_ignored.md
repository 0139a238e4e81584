# The precision and scale of a `numeric` were ignored

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A `numeric(18,6)` that was NULL on the first day became `DECIMAL(18,2)`, and the second day was refused.
- **Cause:** The type was inferred from the values alone.
- **Fix:** The driver's type modifier gives the lengths. A `numeric` with neither a modifier nor values gets the type
  `"NULL"`.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/loading/test_postgres.py::test_numeric_type_determines_the_column_type`
- **Failed attempts:** None.
