# The text of a policy that was applied as JSON parsed to another policy

- **Found by:** a model-run test of consent and revocation.
- **Symptom:** `policy approve` created a second proposal, in which "12E3" had become 12000.0.
- **Cause:** PyYAML quotes by other rules than the product's reader applies.
- **Fix:** The node reads its YAML back, and returns JSON if that differs. `approve_policy` sends the text unchanged.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_written_values.py::test_text_of_a_policy_parses_to_that_policy`
- **Failed attempts:** None.
