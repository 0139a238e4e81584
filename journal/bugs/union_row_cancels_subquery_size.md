# One row of a union removed the size of a subquery

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Once an officer approved, guesses that matched one customer's balance were delivered if they were united with
  a constant, with NULLs or with the requester's rows.
- **Cause:** A branch without the subquery had an unbounded size, and the rows that an aggregate skips still counted for the
  subquery.
- **Fix:** Such a branch adds only its own counted rows, and only those that the aggregate reads.
- **Cost:** More distinct counts in the check; not measured.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_uncounted_rows_of_a_union_do_not_complete_a_subquery`
- **Failed attempts:** The first test passed without the fix, because each guess had one row and was refused for that.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
