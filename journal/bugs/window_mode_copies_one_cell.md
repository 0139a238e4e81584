# `mode` as a window call copied one cell to a large group

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** Under `min_group_size: 50`, and with an officer's approval, the average of
  `mode(balance) OVER (ORDER BY customer_id)` over `customer_id >= 7` was the balance of customer 7, as in 0.4.0.
  `fill`, `max` and `sum` likewise copied the only value of a column that is otherwise NULL.
- **Cause:** Any call outside `_SELECTING_CALLS` in `planner/group_sizes.py` counted the rows that receive its result.
- **Fix:** Only the calls in `_FRAME_CALLS` have the size of their frame, without the rows whose argument is NULL. For any
  other, a row counts only if the result is NULL or its own value, or if its partition has one subject.
- **Cost:** The check has a `count(DISTINCT)` window for each windowed aggregate that reaches a result; not measured. Nine
  nested levels of `x + sum(x) OVER (...)` exceed the limit on sources, as those of `lag` do.
- **Test:** `tests/unit/planner/test_window_sizes.py::test_copies_of_the_mode_of_distinct_values_are_a_small_group`,
  `test_copies_of_one_cell_are_a_small_group` and `test_window_values_of_many_subjects_are_delivered`
- **Failed attempts:** Rejected without building it: counting one subject per partition. A join can put the same subject
  first in every partition. The first version refused a `SEMI JOIN` and a union of three branches over such calls, which a
  comparison of 126 generated queries before and after the change showed.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
