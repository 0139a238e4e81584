# A scalar subquery gave its size to groups of one row

- **Found by:** a model-run review of the fixes to group sizes.
- **Symptom:** `SELECT amount, count(*) FROM payments WHERE amount < (SELECT avg(balance) FROM accounts) GROUP BY 1` listed
  single payments. Release 0.4.0 refused it.
- **Cause:** Since unread inner groups are measured, the subjects of `accounts` replaced the rows of `payments`, which has no
  subject.
- **Fix:** The subjects of a subquery or an ungrouped aggregate bound a group in addition to its own rows.
- **Cost:** Not measured.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_subjects_of_a_subquery_do_not_enlarge_a_group_of_one_row`
- **Failed attempts:** The first version lost that property in a union of two kinds of subquery.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
