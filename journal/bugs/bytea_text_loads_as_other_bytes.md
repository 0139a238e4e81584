# PostgreSQL's text of a `bytea` loaded as other bytes

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `\x48656c6c6f`, declared as `BLOB`, became `H656c6c6f`.
- **Cause:** DuckDB reads two digits after each `\x`.
- **Fix:** The value has two readings, so it is refused. `unhex(v[3:])` derives the bytes.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_escape_that_a_cast_would_misread_is_refused`
- **Failed attempts:** None.
