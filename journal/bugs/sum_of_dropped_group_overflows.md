# The sum of a dropped group could overflow on one customer's value

- **Found by:** a model-run review of the fixes to the limits of a policy.
- **Symptom:** A rule approved a sum that was cast to 33 decimals, over a join that repeats one row. It failed exactly
  above a chosen value. Shown in the planner only.
- **Cause:** Overflow counted as reachable only with the requester's own values.
- **Fix:** A query that drops groups needs an officer for a sum with over 10 decimals and over 20 digits.
- **Cost:** More reviews.
- **Test:**
  `tests/unit/planner/test_failure_disclosure.py::test_sum_that_repetition_overflows_in_a_dropped_group_is_not_a_safe_form`
- **Failed attempts:** None.
