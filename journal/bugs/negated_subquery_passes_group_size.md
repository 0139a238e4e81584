# A negated subquery listed single values under a group size

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `NOT EXISTS (... b.balance = guess + 0 * a.id)`, grouped by `guess`, showed each balance. So did `NOT IN`,
  `EXCEPT`, `INTERSECT`, recursion and a test on a `list`.
- **Cause:** Distinct tested values counted as subjects, although one subject could decide all of them.
- **Fix:** Unless the matching subjects are measured, only values that one row of the subquery determines count.
- **Cost:** Other subqueries have the size 1, also honest ones, such as a negated one that compares with an average.
  Speed was not measured.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_padded_guesses_are_refused`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
