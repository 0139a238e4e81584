# A window call copied one limited value to the requester's rows

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** After an officer's approval, `max(v) OVER ()` over a union of one limited row and the requester's rows
  passed if a filter then kept only the latter. 0.4.0 has this too. An `alliance.` table allowed the same.
- **Cause:** `_list_frame_rows` counted each receiving row for itself, and a group of only the requester's rows needs no
  others.
- **Fix:** A row that does not count takes the counted rows of its frame.
- **Open:** Calls without an argument, such as `count(*)` and `rank()`, have no frame size.
- **Cost:** Over several owners' rows, `count(x)` and calls with a `FILTER` or a computed argument now also need a distinct
  count per frame (not measured).
- **Test:** in `tests/unit/planner/test_window_sizes.py`:
  `test_window_value_in_rows_of_the_requester_has_the_size_of_its_frame`, and the expected failure
  `test_window_call_without_arguments_in_rows_of_the_requester_is_refused`
- **Failed attempts:** None built for the open form. A frame size for each `row_number()` would extend
  [the refusals](window_aggregate_refuses_large_groups.md) and [the slow check](window_aggregate_check_is_slow.md) to it.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
