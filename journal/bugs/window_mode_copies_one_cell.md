# `mode` as a window call copies one cell to a large group (open)

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** Under `min_group_size: 50`, and with an officer's approval, the average of
  `mode(balance) OVER (ORDER BY customer_id)` over `customer_id >= 7` is the balance of customer 7, as in 0.4.0.
  `nth_value` is refused.
- **Cause:** Among distinct values, `mode` returns the first. `_SELECTING_CALLS` in `planner/group_sizes.py` lacks it,
  so its result has the size of the whole frame.
- **Fix:** None yet.
- **Test:** `tests/unit/planner/test_window_sizes.py::test_copies_of_the_mode_of_distinct_values_are_a_small_group`
- **Failed attempts:** None was made.
