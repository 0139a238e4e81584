# PostgreSQL's output settings changed values that load as text

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With `extra_float_digits = 0`, `{12345.67}` loaded as `{12345.7}`. Date arrays followed `DateStyle`.
- **Cause:** The transaction kept the database's settings.
- **Fix:** It sets both.
- **Cost:** A cast to text in the user's own query follows these settings too.
- **Test:** `tests/integration/loading/test_postgres.py::test_output_settings_of_the_server_do_not_change_values`
- **Failed attempts:** None.
