# An ANTI JOIN on ranges kept rows that have a match

- **Found by:** a model-run test of SQL results.
- **Symptom:** 1,740 rows were returned instead of 4.
- **Cause:** The IEJoin of DuckDB 2.0.1 misses matches under a residual predicate, and was avoided only for SEMI.
- **Fix:** ANTI is treated as SEMI is. Inner and outer joins and EXISTS agreed with nested loop joins on 16 such conditions.
- **Cost:** The range joins of such a statement take quadratic time; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_anti_join_on_ranges_drops_every_matched_row`
- **Failed attempts:** None.
