# A negated subquery counted the keys of one subject as many subjects

- **Found by:** a model-run review of the fixes to group sizes.
- **Symptom:** Once an officer approved, `account NOT IN (SELECT id FROM accounts WHERE customer <> 7)` passed if that
  customer had enough accounts and the outer table had no subject, as in 0.4.0.
- **Cause:** An unmatched row has no subject, so its tested value counted.
- **Fix:** That value counts only if it is tied to the subject, if the subquery reads no other column of the limited table, or
  if the outer rows have the same subject column and so count the subjects themselves.
- **Cost:** A large group of unmatched rows that meets none of these is refused, although 0.4.0 answered it, as for
  `account NOT IN (SELECT id FROM accounts WHERE is_closed)`. The escrow cannot tell it from the leak: the owner's filter
  withholds exactly the rows that name the subjects. `IN` with the opposite filter works.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_many_unmatched_keys_of_one_subject_are_refused` and
  `test_unmatched_keys_that_no_single_subject_can_have_are_delivered`
- **Failed attempts:** Rejected without building them: counting only values that are tied to the subject refuses the manual's
  `NOT EXISTS` on `account_id`, and reading the unfiltered table releases rows that the query excludes.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
