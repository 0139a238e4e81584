# A PostgreSQL load ignored `--decimal-separator` and `--date-format`

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** The text `1.250` with a decimal comma loaded as 1.25.
- **Cause:** The source had fixed options, for the sake of its `numeric` columns.
- **Fix:** The user's options are passed on. A `numeric` column always has a decimal point.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/loading/test_postgres.py::test_text_options_apply_to_text_but_not_to_numeric`
- **Failed attempts:** The first fix applied `--null-values` to `numeric` columns too, which a model-run test of it
  found.
