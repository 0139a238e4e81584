# Safe subqueries that 0.4.0 answered were refused

- **Found by:** a model-run test of SQL under group limits.
- **Symptom:** `postcondition_failed` for an uncorrelated `EXISTS`, `IN` over an outer join or a union with constants,
  grouping by the tested value, and `NOT IN` with an average.
- **Cause:** DuckDB binds `EXISTS` with `LIMIT 1`. A match without a limited row had the size 0. Each group needed many
  tested values, however many subjects it matched. The rows behind an average are tied to no tested value.
- **Fix:** The check drops that limit. Such a match counts as an unmatched row. Matched subjects suffice, as in a join. An
  ungrouped aggregate is checked by itself, and then counts as a constant. An uncorrelated `EXISTS` or `NOT EXISTS` that
  finds few subjects or none stays refused, since it would test one subject. The merged key of a `FULL JOIN` is tied to
  the rows of both sides. Open: a group whose only tested value matches a constant of a union.
- **Cost:** The check reads all rows of an uncorrelated `EXISTS`; not measured.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_subquery_that_no_single_subject_decides_passes`,
  `test_grouping_by_a_tested_value_of_many_subjects_passes`, and the expected failure
  `test_safe_subquery_without_a_proof_passes`
- **Failed attempts:** Rejected without building it: no bound for a match without a limited row. `LEFT JOIN ... IS NULL`
  would then list values by their absence. With no bound for a group that matches only a constant, a refusal would show
  whether one subject passes the subquery's filter.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
