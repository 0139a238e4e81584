# Binary values that were declared as `VARCHAR` loaded with escapes

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** `Müller` in a file of Impala or older Hive became `M\xC3\xBCller`.
- **Cause:** DuckDB's cast writes escapes, and its inverse reads them, so the exactness check passed.
- **Fix:** The bytes are decoded as UTF-8, or refused.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_binary_that_is_declared_as_text_is_decoded`
- **Failed attempts:** None.
