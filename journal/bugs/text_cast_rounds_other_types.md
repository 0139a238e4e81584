# Text was rounded when it was declared as an interval, a nested type, `BIGNUM` or `TIME_NS`

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `[1.555]` became `[1.56]`, and 00:00:00.000999 became zero.
- **Cause:** Types without a check of their own had a bare `TRY_CAST`.
- **Fix:** `format_text_test` checks every leaf of the type. It also checks intervals within typed lists and structs.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_that_its_type_would_change_is_refused`
- **Failed attempts:** None.
