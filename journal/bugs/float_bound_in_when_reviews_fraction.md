# A rule with a fractional bound sent a fraction to review

- **Found by:** a model-run test of the check of floats under an approving `when`, which had caused it.
- **Symptom:** Under `contract.parameters.p <= 0.5`, the value 0.25 went to review if the SQL had any `//`. 0.6.0 approved it.
- **Cause:** The check assumed that each `when` tests an integer.
- **Fix:** A `when` whose numbers are all floats allows floats, as a template's float limits do.
- **Cost:** One regular expression per approving `when`.
- **Remains:** A `when` with any integer, such as `>= 0` or `size(contract.parameters) <= 3`, still sends such a value to review.
- **Test:** `test_when_with_only_float_bounds_approves_a_float`
