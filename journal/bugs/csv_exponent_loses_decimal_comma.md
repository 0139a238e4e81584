# `4,11111E+15` loaded 100,000 times too large

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** Declared as `DOUBLE`, it became 4.11111e20.
- **Cause:** That form did not count when the decimal separator was chosen, so its comma was removed as a group
  separator.
- **Fix:** In a number with an exponent, a comma is always the decimal separator.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_is_converted_exactly`
- **Failed attempts:** None.
