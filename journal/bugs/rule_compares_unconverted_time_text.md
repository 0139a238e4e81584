# A rule compared text that the SQL read as another time

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** `9:00` passed a rule for times from `17:00`.
- **Cause:** Only dates, numbers and Booleans had a second reading.
- **Fix:** Times and UUIDs have one too.
- **Cost:** None.
- **Test:** `tests/unit/policy/test_conditions.py::test_rule_holds_for_each_value_that_the_sql_may_read`
- **Failed attempts:** None.
