# A window's frame enlarged the groups of a table without a subject

- **Found by:** a comparison with 0.4.0 of the queries close to [another fix](window_over_groups_copies_one_cell.md).
- **Symptom:** Under a `min_group_size` without a `subject`, grouping by `balance` and by `sum(balance) OVER ()` passed
  with groups of one row. 0.4.0 refuses it.
- **Cause:** Without a subject, a key has the largest size among its sources. [An earlier
  fix](window_mode_copies_one_cell.md) added the frame as a source.
- **Fix:** The inputs of a window call can only lower that size.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_window_sizes.py::test_frame_does_not_enlarge_a_group_without_a_subject`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
