# A rule compared text that the SQL read as another date

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** `2026-2-1` passed a rule for dates from `2026-12-01`.
- **Cause:** Rules saw text as written. The same held for text that the SQL reads as a number.
- **Fix:** A rule is evaluated for each reading of a parameter, and different outcomes mean review.
- **Cost:** More reviews.
- **Test:** `tests/unit/policy/test_conditions.py::test_rule_holds_for_each_value_that_the_sql_may_read`
- **Failed attempts:** Converting the text for the rule is wrong where the SQL reads it as text, such as an account
  number.
