# A query ran with other types than its group check

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** One rule-approved run returned all 200 balances.
- **Cause:** `cast_to_type` hid a type that depends on a parameter's value. The check was generated without values, and
  the statement ran as written.
- **Fix:** A query with group checks runs as generated SQL, from the same plan. If it has none, and passes a parameter
  to a function, it needs an officer.
- **Cost:** More reviews.
- **Test:** `tests/unit/planner/test_failure_disclosure.py::test_checked_query_runs_with_the_types_that_were_checked`
- **Failed attempts:** None.
