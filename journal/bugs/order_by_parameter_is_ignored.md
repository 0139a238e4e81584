# A parameter as a sort or group key was a silent constant

- **Found by:** a model-run test of SQL results.
- **Symptom:** `ORDER BY $key DESC LIMIT 3` returned three arbitrary rows. DuckDB refuses the statement.
- **Cause:** The planner casts each parameter to its type, and DuckDB accepts a cast as a key.
- **Fix:** A bare parameter in ORDER BY, GROUP BY or DISTINCT ON makes the contract invalid.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_parameter_is_not_a_constant_sort_or_group_key`
- **Failed attempts:** None.
