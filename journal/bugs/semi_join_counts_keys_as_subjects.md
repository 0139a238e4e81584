# A subquery counted the keys of one subject as many subjects

- **Found by:** a model-run review of the fixes to group sizes.
- **Symptom:** Once an officer approved, `SEMI JOIN accounts a ON a.id = p.account AND a.balance > p.amount` delivered a sum
  over many accounts of too few customers. So did `IN` beside `OR` with one unmatched row, and `IN` over an `alliance.` table
  in which the requester owned the other matches.
- **Cause:** Matches were measured only if all conditions were equalities. An unmatched row, and a match of only the
  requester's rows, had an unbounded size.
- **Fix:** Matches are measured under any further condition. An unmatched row adds one for its tested value, and the
  requester's subjects add nothing.
- **Cost:** Such a join is evaluated once more as an inner join in the check; not measured. Its flow gains the subject
  column.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_many_matched_keys_of_few_subjects_are_refused`,
  `test_matched_subjects_of_the_requester_do_not_complete_a_group`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
