# `TRY_CAST(x AS T) IS NOT DISTINCT FROM NULL` omitted the failed casts

- **Found by:** a model-run test that followed a lead of the query generator.
- **Symptom:** The filter counted 1 row where `IS NULL` counted 111.
- **Cause:** DuckDB 2.0.1's expression rewriter moves the cast to the constant. Of 384 combinations of casts, tests and positions, only
  `IS [NOT] DISTINCT FROM` a constant that is NULL differed from the unoptimized result. It does not happen through a view or a subquery's column.
- **Fix:** A statement that has both `TRY_CAST` and `DISTINCT FROM` runs without that rewriter, at owners and at escrows.
- **Other option:** Rewriting the call in the planner changes the filter's text, so stored contracts would no longer contain their plans.
- **Cost:** Such a statement has no constant folding.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_failed_cast_is_not_distinct_from_null`
