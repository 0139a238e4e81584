# Under a template, the requester's precondition counted a small group

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Six refusals gave the size of a group below `min_group_size`.
- **Cause:** Only rules were tested for the contract's own preconditions, and a template's hash omits them.
- **Fix:** The test applies to templates too.
- **Cost:** More reviews.
- **Test:**
  `tests/unit/policy/test_conditions.py::test_template_under_a_group_size_admits_no_precondition_of_the_requester`
- **Failed attempts:** None.
