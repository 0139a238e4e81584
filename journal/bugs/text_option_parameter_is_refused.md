# A text parameter was refused with an error about the planner's sample

- **Found by:** a model-run test of SQL results.
- **Symptom:** `regexp_matches(name, $pattern, $options)` gave "Unrecognized Regex option 2".
- **Cause:** The only sample for text was `2000-01-01`, and its error was reported.
- **Fix:** Two further samples are valid options, so that statement runs. An error that changes with the sample is replaced by the
  advice to use a literal.
- **Cost:** An invalid statement with such parameters is bound three times; not measured.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_options_of_a_pattern_can_be_a_parameter`
- **Failed attempts:** None.
