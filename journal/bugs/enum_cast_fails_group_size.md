# Ordering by an ENUM gave large groups the size 1

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Groups of 100 rows were refused under `min_group_size: 2`. `LIMIT 50%` did the same.
- **Cause:** The size query kept a sort that has no generated SQL.
- **Fix:** It omits the final sorts, limits and filters if necessary, which can only lower the size.
- **Cost:** Groups that such a LIMIT drops count too. A `GROUP BY` key of type ENUM has the size 1, which the manual
  lists.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_groups_are_measured_if_their_order_has_no_sql_form`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
