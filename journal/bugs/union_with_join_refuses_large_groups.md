# A union of a limited join and an unlimited table refuses large groups

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A group of only the unlimited branch's rows gets `postcondition_failed`, as in 0.4.0.
- **Cause:** That group has no subject of the limited table, so its size is 0.
- **Fix:** Open. Group each branch before the union.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_union_of_a_limited_join_and_an_unlimited_table_is_delivered`,
  an expected failure
- **Failed attempts:** Rejected without building it: counting the other branch's rows, as for a subquery, would let them
  complete a group of one subject.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
