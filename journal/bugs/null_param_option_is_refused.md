# `--param p=null` was refused

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** It failed with "missing required field 'value'". 0.6.0 has this bug.
- **Cause:** The document that wraps the value required it, and a null field counts as absent.
- **Fix:** The field defaults to null. Empty text, as from an unset shell variable, is still refused, now with the remedy.
- **Cost:** None.
- **Test:** `tests/unit/api/test_durations_and_parameters.py::test_parameter_is_null_only_if_its_text_says_so`
- **Failed attempts:** None.
