# A narrow terminal hid most values of a wide result

- **Found by:** a model-run test of the clients.
- **Symptom:** 80 columns showed 2 of 30 values, without a hint.
- **Cause:** Rich narrows columns until they show nothing.
- **Fix:** A table that cannot fit is printed with one line per value.
- **Cost:** None.
- **Test:** `tests/unit/api/test_outputs.py::test_narrow_terminal_shows_every_value`
- **Failed attempts:** None.
