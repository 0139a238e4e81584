# Two FILTERs with disjoint IN subqueries are refused

- **Found by:** a model-run test of the fixes to group sizes, templates and loads.
- **Symptom:** Under a policy's `min_group_size`, each aggregate passes alone, and both together are refused. 0.4.0 delivers them.
- **Cause:** `_measure_aggregate` requires every subquery's size under every `FILTER`, even one that does not test it.
- **Fix:** None. The change that causes it stays, because it stops a leak of one subject's value.
- **Test:** the expected failure `tests/unit/planner/test_subquery_sizes.py::test_filter_does_not_need_the_subquery_size_of_another_call`
- **Failed attempts:** None: it was found too late to test a fix.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
