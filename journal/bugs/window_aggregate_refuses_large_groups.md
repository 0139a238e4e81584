# Some large groups over a window aggregate are refused

- **Found by:** a comparison with 0.4.0 of the queries close to [another fix](window_over_groups_copies_one_cell.md).
- **Symptom:** A policy's `min_group_size` refuses a `NOT IN`, or a `SEMI JOIN` with an inequality, that tests a window
  aggregate, and a union of three window aggregates over groups. 0.4.0 delivers them.
- **Cause:** Not traced.
- **Fix:** None.
- **Cost:** None.
- **Test:**
  `tests/unit/planner/test_window_sizes.py::test_large_group_over_a_tested_or_united_window_aggregate_is_delivered`, an
  expected failure
- **Failed attempts:** None was made.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
