# PostgreSQL's output settings changed values that load as text

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With `extra_float_digits = 0`, `{12345.67}` loaded as `{12345.7}`. Date arrays followed `DateStyle`.
- **Cause:** The transaction kept the database's settings.
- **Fix:** It sets both for a table. A query with an affected column is refused, and the error names the setting.
- **Cost:** Such a query needs `PGOPTIONS` or a cast.
- **Test:** `tests/integration/loading/test_postgres.py::test_output_settings_of_the_server_do_not_change_values`
- **Failed attempts:** Setting both for a query too. A model-run test found that a join on `date::text` lost its rows.
