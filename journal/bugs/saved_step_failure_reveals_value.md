# An unread column of a saved step tested one customer's value

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 16 rule-approved runs, which failed or succeeded, gave an exact balance.
- **Cause:** The safe form covered only the expressions that the grouping reads, and the escrow evaluates every column
  of a step.
- **Fix:** Every column before the grouping must be unable to fail, read or not.
- **Cost:** A CTE with unread arithmetic needs an officer under a group or `aggregate` limit.
- **Test:** `tests/unit/planner/test_failure_disclosure.py::test_unread_column_that_can_fail_is_not_a_safe_form`
- **Failed attempts:** None.
