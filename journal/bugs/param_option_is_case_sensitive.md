# `--param` names were case-sensitive

- **Found by:** a model-run test of the clients.
- **Symptom:** A name in another case was "not among the contract's".
- **Cause:** The client compared names exactly.
- **Fix:** It ignores case, and refuses a name that is given twice.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_written_values.py::test_replaced_parameter_is_named_in_any_case`
- **Failed attempts:** None.
