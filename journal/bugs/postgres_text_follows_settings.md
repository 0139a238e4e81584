# JSON and interval text follow PostgreSQL's settings (open)

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** Under `extra_float_digits = 0`, a query's `to_jsonb(12345.67::real)` loads as 12345.7. An interval array
  loads as text in the server's `IntervalStyle`.
- **Cause:** The server rounds while it evaluates the query, and formats an array's elements itself.
- **Fix:** None. `PGOPTIONS` can change either setting.
- **Cost:** None.
- **Test:** `tests/integration/loading/test_postgres.py::test_json_and_interval_text_is_independent_of_settings`
  (expected failure)
- **Failed attempts:** Overriding output settings changed the rows of queries
  (postgres_output_settings_change_values.md). A refusal was considered and not built: the type does not distinguish
  stored JSON from computed JSON, and interval text loses nothing.
