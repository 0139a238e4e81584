# An empty constant list made the planner fail

- **Found by:** the generated queries, seed 410004108.
- **Symptom:** A contract with `8 > ALL ([]::INTEGER[])` and a saved step with an unread column was invalid: "the planner failed
  3 times". 0.4.0 delivers it.
- **Cause:** The test of whether a constant can fail read the first row of `SELECT hash(unnest([]))`, which has none.
- **Fix:** It aggregates the rows.
- **Cost:** None known.
- **Test:** `tests/differential/test_regressions.py::test_saved_step_beside_a_constant_list_matches_the_pooled_database`
- **Failed attempts:** None.
