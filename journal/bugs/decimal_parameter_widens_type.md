# A decimal parameter below 1 widened a result's type

- **Found by:** a model-run test of SQL results.
- **Symptom:** `amount * $rate` with 0.25 had one more digit than in DuckDB.
- **Cause:** The parameter was a DECIMAL(3,2), which DuckDB's client binds as DECIMAL(2,2).
- **Fix:** New contracts have DuckDB's type. Stored ones stay valid with theirs.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_decimal_has_the_type_that_duckdb_gives_it`
- **Failed attempts:** None.
