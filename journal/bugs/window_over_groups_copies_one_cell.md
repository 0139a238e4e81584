# A window call copied the value of an inner group of one subject

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** `first_value`, `mode` or a filtered `sum` over totals per customer gave one balance to a large group. 0.4.0
  has this too.
- **Cause:** `_list_inputs` skipped grouped sources, so each receiving row counted for itself.
- **Fix:** The check follows groups through a window call as it does rows.
- **Cost:** More window calls in the check, over the groups; not measured.
- **Test:** `tests/unit/planner/test_window_sizes.py::test_window_call_over_groups_has_the_size_of_its_inputs`
- **Failed attempts:** By itself, this extended [another bug](window_frame_enlarges_group.md) to groups.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
