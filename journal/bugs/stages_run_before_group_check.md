# Stages evaluated output expressions before the groups were checked

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** The reason of a large run's refusal depended on one customer's balance.
- **Cause:** The whole query was staged beside its checks, which only the final job evaluates.
- **Fix:** Stages compute only the groups. The final job checks them, and then computes the rest.
- **Cost:** One node computes what follows the grouping, and all of a checked query that sums numbers with over 20
  digits or saves its groups. Not measured.
- **Test:**
  `tests/unit/planner/test_failure_disclosure.py::test_stages_evaluate_no_output_before_the_groups_are_checked`
- **Failed attempts:** None.
