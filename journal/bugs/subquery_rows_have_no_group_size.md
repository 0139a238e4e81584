# The rows of an `IN` subquery had no size

- **Found by:** a model-run review of the fixes to the limits of a policy.
- **Symptom:** Grouping many copies of each guess that is `IN` a limited table's balances listed every balance. Shown in
  the planner only; no rule approves it.
- **Cause:** A semi join outputs no row of its subquery, so none was counted.
- **Fix:** Under a policy's limit with a subject, each group needs enough distinct tested values.
- **Cost:** Such a test of a column with few values must be written as a join.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_subquery_on_a_limited_table_counts_the_tested_values`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
