# A NEAREST join spilled its whole cross product

- **Found by:** a model-run test of the fixes to the planner.
- **Symptom:** 10,000 by 20,000 rows exceeded 1 GiB of disk. No release had this defect.
- **Cause:** Without `top_n_window_elimination`, the join's window sorts all pairs.
- **Fix:** The planner marks a statement whose `row_number` ranks a join, and workers apply the rewrite to it. Generated SQL
  passes the sign of each float through the window in another column.
- **Cost:** All pairs are still sorted if the join returns floats inside a list or struct, or returns floats and has no generated
  SQL.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_nearest_join_does_not_hold_all_pairs`
- **Failed attempts:** None.
