# A window call gave one cell the size of its partition

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Once an officer approved, `nth_value(balance, 7) OVER (...)` as a key returned one balance under
  `min_group_size: 50`.
- **Cause:** The group counted the rows that received the cell.
- **Fix:** The check applies the same call to the subject or row id, and counts the rows that supply the cells. A
  windowed `max` keeps the size of its partition, like the aggregate.
- **Cost:** More window calls in the check, which stages do not partition; not measured.
- **Test:** `tests/unit/planner/test_window_sizes.py`
- **Failed attempts:** A copy of the bound call had no verified SQL form for `lag` and `IGNORE NULLS`, which refused
  valid queries.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
