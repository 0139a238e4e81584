# A window call's FILTER did not narrow its group

- **Found by:** a model-run review of the fixes to the limits of a policy.
- **Symptom:** `SELECT DISTINCT sum(balance) FILTER (id = 7) OVER ()` had the size of the table. Shown in the planner
  only.
- **Cause:** Only aggregates counted the rows that they do not skip.
- **Fix:** A window call with a FILTER or a computed argument does so too.
- **Cost:** A later grouping needs enough of those rows.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_window_call_counts_only_the_rows_that_it_does_not_skip`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
