# `--param 'ref=INV #12'` bound `INV`

- **Found by:** a model-run test of the clients, from reading the code.
- **Symptom:** The text after ` #` was dropped. `&co Ltd` bound `Ltd`.
- **Cause:** The value is YAML, in which these are a comment and an anchor.
- **Fix:** A value with a comment or an anchor is refused, with the advice to quote it.
- **Cost:** A value that contains `#` or `&` is scanned twice.
- **Test:** `tests/unit/api/test_durations_and_parameters.py::test_parameter_with_text_that_yaml_omits_is_refused`
- **Failed attempts:** None.
