# Open: a negated subquery counts the keys of one subject as many subjects

- **Found by:** a model-run review of the fixes to group sizes.
- **Symptom:** Once an officer approves, `account NOT IN (SELECT id FROM accounts WHERE customer <> 7)` passes if that
  customer has enough accounts and the outer table has no subject. Shown in the planner; no rule approves it.
- **Cause:** An unmatched row has no subject, so its tested value counts.
- **Fix:** None. The owner's filter withholds exactly the rows that name the subjects of the unmatched keys.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_many_unmatched_keys_of_one_subject_are_refused`, an expected
  failure
- **Failed attempts:** Rejected without building them: counting only values that are tied to the subject refuses the manual's
  `NOT EXISTS` on `account_id`, and reading the unfiltered table releases rows that the query excludes.
