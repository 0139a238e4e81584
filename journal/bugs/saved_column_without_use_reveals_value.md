# A saved column without a use could decide whether a run failed

- **Found by:** a model-run review of the fix for saved steps under a group size.
- **Symptom:** Without a `min_group_size`, no safe form was required of a step whose unread column failed on an
  `aggregate`-only value. Shown in the planner only.
- **Cause:** Lineage gave unread expressions no use, although their columns were released.
- **Fix:** A released column without a use gets the uses of each expression that can fail on it, as if that were
  returned.
- **Cost:** A policy that denies `output` refuses such a step.
- **Test:** `tests/unit/planner/test_released_columns.py::test_saved_column_that_can_fail_counts_as_output`
- **Failed attempts:** None.
