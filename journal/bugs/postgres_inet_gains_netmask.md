# A PostgreSQL `inet` value loaded with `/32`

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** A join with the server's own CSV export found no match.
- **Cause:** The cast to text differs from the type's output. The existing test expected the suffix.
- **Fix:** The value is read with `abbrev`.
- **Cost:** Earlier loads keep the suffix.
- **Test:** `tests/integration/loading/test_postgres.py::test_table_keeps_exact_values`
- **Failed attempts:** None.
