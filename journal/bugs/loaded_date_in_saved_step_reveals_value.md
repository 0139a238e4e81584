# A loaded date made a saved step fail on one customer's value

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** 16 rule-approved runs gave an exact balance.
- **Cause:** An unread column could combine the secret column with the requester's date, whose cast is total only within
  a range.
- **Fix:** Each column before the grouping reads one column, like a key. An `aggregate`-only column may only be cast.
- **Cost:** More reviews.
- **Test:**
  `tests/unit/planner/test_failure_disclosure.py::test_unread_column_tests_no_column_that_allows_only_aggregate`
- **Failed attempts:** Requiring only operations that are listed as total, the first fix, left this open.
