# A saved step was computed before the groups were checked

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** The reason of the refusal depended on one customer's balance.
- **Cause:** The job saved its steps when it opened its session.
- **Fix:** The checks of all statements run before any step or statement.
- **Cost:** None.
- **Test:** `tests/integration/engine/test_condition_order.py::test_groups_are_checked_before_a_step_is_saved`
- **Failed attempts:** None.
