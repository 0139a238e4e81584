# An error message quoted a PostgreSQL password

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A password with an invalid percent escape was printed.
- **Cause:** libpq quotes the invalid token, and only the whole URI was redacted.
- **Fix:** The quoted password is redacted too.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/loading/test_postgres.py::test_invalid_password_is_not_quoted`
- **Failed attempts:** None.
