# Ten FILTER aggregates over an IN subquery were refused

- **Found by:** a model-run test of the fixes to group sizes, templates and loads.
- **Symptom:** Under a policy's `min_group_size`, a 12-month `PIVOT` of large groups got `postcondition_failed`. No release had this bug.
- **Cause:** Each `FILTER` adds two sizes for each subquery, and a relation with over 32 sources has the size 1.
- **Fix:** The sizes of subqueries have their own limit of 128.
- **Cost:** Such checks have more aggregates; not measured.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_many_filtered_calls_over_a_subquery_are_delivered`, and
  `test_each_of_many_filtered_calls_needs_the_subquery_size`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
