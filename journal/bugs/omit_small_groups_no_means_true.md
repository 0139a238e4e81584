# `omit_small_groups: no` meant true

- **Found by:** a model-run test of the clients.
- **Symptom:** A result silently lacked its small groups.
- **Cause:** The text was stored in the Boolean field, and any text counted as true.
- **Fix:** A Boolean field accepts true, yes, on and 1, or their opposites, and refuses anything else.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_written_values.py::test_flag_is_a_boolean_in_each_spelling`
- **Failed attempts:** None.
