# Dates after 2262 were refused unless the year came first

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `31.12.9999` was "not exactly representable as DATE".
- **Cause:** One of the formats had `%n`, which makes `try_strptime` return nanoseconds.
- **Fix:** `%f` is used unless the target type has nanoseconds.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_is_converted_exactly`
- **Failed attempts:** None.
