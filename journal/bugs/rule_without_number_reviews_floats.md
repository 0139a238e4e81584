# A rule without any number sent floats to review

- **Found by:** a model-run test of the fixes that made rules on parameters fail closed, which had caused it.
- **Symptom:** A rule rejects `parameters.exists(k, parameters[k] == 'ACC1')`. After the owner's upgrade, a monitor of 0.6.0 with `cents > $p * 100` and 900.0 ended. A rule with only `has(p)` had the same effect.
- **Cause:** Each read of the parameters counted as a test for an integer, except a direct comparison with a float.
- **Fix:** `has()` is replaced by its result first. Reads of the names, `== {}`, `double(p)` against a float, and equality with text that is no number do not count.
- **Cost:** One regular expression per `when` that reads parameters. It was not timed.
- **Remains:** A list of account numbers such as `'0047110815'` is a test for integers, since the SQL may convert them. The changelog has the step.
- **Test:** `test_float_does_not_pass_a_rejecting_when` and `test_when_with_only_float_bounds_approves_a_float`
