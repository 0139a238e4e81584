# The group check slows window aggregates

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** On 5 million rows, `amount / sum(amount) OVER ()` took 17 to 19 s, against 1.2 to 1.3 s in 0.4.0. A z-score
  and a running sum took 2 to 4 times as long (two runs each, on a shared machine).
- **Cause:** Probably the `count(DISTINCT ...) OVER` of `_list_frame_rows`; not profiled.
- **Fix:** None. It is the cost of [a fixed leak](window_mode_copies_one_cell.md).
- **Cost:** None.
- **Test:** `tests/unit/planner/test_window_sizes.py::test_check_of_a_grand_total_has_no_distinct_window`, an expected
  failure
- **Failed attempts:** None was made.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
