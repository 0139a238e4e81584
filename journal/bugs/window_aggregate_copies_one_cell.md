# A window aggregate copied one cell to a group

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Once an officer approved, the average of `arg_min`, `any_value`, `arbitrary` or a one-row `sum` over a
  window was one balance.
- **Cause:** Only positional calls counted the rows that supply a value.
- **Fix:** Those calls do too. Any other call whose frame may lack the current row counts the largest frame, or the
  distinct lowest ids of the frames.
- **Cost:** Two more window calls in the check per such frame; not measured.
- **Test:** `tests/unit/planner/test_window_sizes.py`
- **Failed attempts:** The first version took `sum` for a collection and skipped it.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
