# A rule on a Boolean, and a template with `DISTINCT *`, needed an officer

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Contracts that 0.4.0 approved went to review.
- **Cause:** `true` was read as an unrelated literal 1, on which the rule failed. The column `id` was found inside
  `account_id`.
- **Fix:** A rule that fails on the number takes the value for a Boolean. Names are compared as tokens.
- **Cost:** None.
- **Test:** `tests/unit/policy/test_conditions.py::test_boolean_is_no_number_where_a_rule_needs_a_boolean`,
  `tests/integration/consent/test_template_bindings.py`
- **Failed attempts:** None.
