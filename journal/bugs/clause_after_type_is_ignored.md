# `add-column ... 'INT DEFAULT 5'` silently added a column of NULLs

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** `DEFAULT`, `NOT NULL` and `COLLATE` after a type were accepted and had no effect, also in a load's
  schema.
- **Cause:** DuckDB's `sqltype` parses a column definition.
- **Fix:** The text must also parse as the type of a cast.
- **Cost:** None.
- **Test:** `tests/unit/loading/test_exact_values.py::test_clause_after_a_type_is_refused`
- **Failed attempts:** None.
