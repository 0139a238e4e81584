# A filter on `row_number()` and NEAREST lost the sign of -0.0 and NaN

- **Found by:** a model-run test of generated queries (seed 70903718).
- **Symptom:** The result had 0.0 for -0.0.
- **Cause:** DuckDB's `top_n_window_elimination` normalizes the values that it selects.
- **Fix:** Workers disable that rewrite, except as in `nearest_join_fills_disk.md`.
- **Cost:** As measured in `../differential-testing.md`: 0.66 s instead of 0.18 s for the first row of each of 100,000 groups.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_nearest_join_keeps_the_sign_of_zero`
- **Failed attempts:** Disabling it for every statement made a NEAREST join store all pairs of rows.
