# A LEFT JOIN on ranges under IS NULL kept rows that have a match

- **Found by:** a model-run test of the fixes to the planner.
- **Symptom:** 1,740 rows were returned instead of 4.
- **Cause:** DuckDB turns it into the defective anti IEJoin, but workers examined the plan only if the text had SEMI or ANTI.
- **Fix:** They also examine statements with an outer join or EXISTS and an inequality. If the plan has that operator, the outer
  join stays one.
- **Cost:** One more planning pass for those statements; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_anti_join_on_ranges_drops_every_matched_row`
- **Failed attempts:** None.
