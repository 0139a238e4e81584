# A rule with a fractional bound sent a fraction to review

- **Found by:** a model-run test of the check of floats under an approving `when`, which had caused it.
- **Symptom:** Under `contract.parameters.p <= 0.5`, the value 0.25 went to review if the SQL had any `//`. 0.6.0 approved it.
- **Cause:** The check assumed that each `when` tests an integer.
- **Fix:** A `when` whose numbers are all floats allows floats, as a template's float limits do.
  The first version searched the text, so a float on another field disabled the check, and a backslash or `1e-3` enabled it. Now each read of the parameter in the syntax tree must be a presence test or a direct comparison with floats.
- **Cost:** One pass over the syntax tree, only for a float that could evade a test.
- **Remains:** Any other read, such as `>= 0`, still sends such a value to review.
- **Test:** `test_when_with_only_float_bounds_approves_a_float`
