# A template dropped the conditions of the first matching rule

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** Adding `min_group_size` to a rule delivered raw rows without any condition.
- **Cause:** For an unsafe form, the template was evaluated on the table limits alone.
- **Fix:** Its conditions are merged with the rule's.
- **Cost:** None.
- **Test:** `tests/unit/policy/test_conditions.py::test_template_keeps_the_conditions_of_the_first_matching_rule`
- **Failed attempts:** None.
