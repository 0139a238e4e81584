# A column named `_row_id` was counted in place of rows

- **Found by:** a model-run review of the names that the planner generates.
- **Symptom:** Under a policy's `min_group_size`, large groups were refused.
- **Cause:** The hidden row id had a name that a table can have.
- **Fix:** It has the reserved prefix.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_column_named_row_id_is_not_the_row_id`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
