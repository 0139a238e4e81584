# JSON text that was declared as a list or struct lost its escapes

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `["M\u00fcller"]` loaded as `Mu00fcller`.
- **Cause:** DuckDB's cast from text drops a backslash within quotes.
- **Fix:** Such a value is cast from JSON if both casts agree on the text without its escapes, and is refused otherwise.
- **Cost:** Further casts for each value with an escape.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_json_text_keeps_its_escaped_characters`
- **Failed attempts:** The cast from JSON alone turns `1.10` into the text `1.1`, and ignores unknown keys.
