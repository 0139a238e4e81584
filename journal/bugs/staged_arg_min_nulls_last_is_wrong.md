# `arg_min_nulls_last` returned a row whose key is NULL

- **Found by:** a model-run test of SQL results.
- **Symptom:** 905 of 1,000 groups were wrong in stages. One job with two threads, and windows, were wrong too.
- **Cause:** DuckDB 2.0.1 loses the NULL flag of the key when it combines states.
- **Fix:** The planner writes the call as `arg_min_null` or `arg_max_null`, with a struct of the flag and the key.
- **Cost:** Stages exchange the rows of such a call, not partial states; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_combined_states_prefer_a_key_that_is_not_null`
- **Failed attempts:** None.
