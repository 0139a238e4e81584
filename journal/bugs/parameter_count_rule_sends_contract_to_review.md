# A rule over all parameters sent nine integers to review

- **Found by:** a model-run check of the fix for [readings without a literal](rule_misses_reading_without_a_literal.md).
- **Symptom:** `size(contract.parameters) <= 12` did not approve nine integer parameters. Nor did a rule that compares each with a list of texts. 0.6.0 approves both.
- **Cause:** Each parameter got a second reading as text, and 2^9 combinations exceed the limit of 256.
- **Fix:** The size of the map reads no value. A rule that only tests equality with literals gets only the readings that are among them.
- **Not covered:** A pattern that is applied to each of nine number parameters still goes to review.
- **Test:** `tests/unit/policy/test_typed_readings.py::test_many_parameters_have_no_reading_that_the_rule_cannot_distinguish`
