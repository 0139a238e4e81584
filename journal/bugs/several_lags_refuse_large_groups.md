# Several lag calls refused a large group

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 16 calls, 5 union branches or 6 nested calls gave 200 subjects the size 1.
- **Cause:** Each call adds sources, which exceeded the limits on sources and on a union's pairings.
- **Fix:** The inputs of window calls have their own limit of 256, and a large union pairs them by index. Still open:
  each level of `x - lag(x)` doubles them, so nine levels are refused.
- **Cost:** Such queries have larger checks; not measured.
- **Test:** `tests/unit/planner/test_window_sizes.py`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
