# An ANTI JOIN on ranges kept rows that have a match

- **Found by:** a model-run test of SQL results.
- **Symptom:** 1,740 rows were returned instead of 4.
- **Cause:** The IEJoin of DuckDB 2.0.1 misses matches if it has both a third comparison and a residual predicate. It was avoided
  only for SEMI.
- **Fix:** An anti IEJoin with over three conditions becomes a nested loop join.
- **Cost:** The range joins of such a statement take quadratic time; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_anti_join_on_ranges_drops_every_matched_row`
- **Failed attempts:** Replacing every anti IEJoin with a third condition made correct joins quadratic (over 30 s instead of 0.3
  s).
