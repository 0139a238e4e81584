# A grouped `IN` subquery had no size

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Guesses that were joined to a limited table and tested with `IN (SELECT DISTINCT balance ...)` listed
  every balance, once an officer approved. In the planner, so did `guess + 0 * id IN (SELECT balance ...)`.
- **Cause:** A grouped subquery was assumed to have large groups if the outer query read limited rows. Otherwise the
  tested columns were counted, and never the subjects that they matched.
- **Fix:** The group check measures the subquery's groups, and the subjects behind the matches of an equality. It counts
  tested expressions in place of their columns. Open: a group with unmatched rows, or under an inequality, counts only
  its tested values, which a query can pad.
- **Cost:** Up to two more joins per subquery in a group check; not measured. The subquery's flow gains the subject
  column and can lose an inferred filter, so such a contract may have to be submitted again.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_guesses_that_single_subjects_select_are_refused`
- **Failed attempts:** Size 1 for matches from `EXCEPT`, `INTERSECT` and recursive CTEs refused valid queries, so those
  also count only their tested values.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
