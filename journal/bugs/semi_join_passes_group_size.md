# An explicit `SEMI JOIN` listed single values under a group size

- **Found by:** a model-run test of SQL under group limits.
- **Symptom:** `SEMI JOIN accounts a ON a.balance = guess + 0 * p.id`, grouped by `guess`, showed each balance.
- **Cause:** Unless all conditions were equalities, any tested column counted as the subjects.
- **Fix:** Only values that one row of the right table determines count.
- **Cost:** Such a join without an equality has the size 1.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_semi_join_with_padded_guesses_is_refused`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
