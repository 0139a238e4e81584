# A JSON contract rounded long numbers

- **Found by:** a model-run test of the clients.
- **Symptom:** 1.123456789012345678 was bound as 1.1234567890123457, even under `decimal`.
- **Cause:** The JSON parser produced doubles.
- **Fix:** It keeps the digits. As in YAML, a number is a double only if that is exact.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_written_values.py::test_json_number_keeps_its_digits`
- **Failed attempts:** None.
