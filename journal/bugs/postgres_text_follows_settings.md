# JSON and interval text followed PostgreSQL's settings

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** Under `extra_float_digits = 0`, a query's `to_jsonb(12345.67::real)` loaded as 12345.7. An interval array
  loaded as text in the server's `IntervalStyle`.
- **Cause:** The server rounds while it evaluates the query, and formats an array's elements itself.
- **Fix:** Under such an `extra_float_digits`, the loader compares a checksum of each JSON column with that under 3, in one
  snapshot. A column that differs is refused, and the error names the `PGOPTIONS` that load it exactly. Nested intervals
  are cast in the default style, which is set only around each cast.
- **Cost:** Only under such settings: a query with JSON runs three times, and JSON that differs between executions needs
  `PGOPTIONS` too. Appended interval arrays have another style than those that 0.4.0 loaded.
- **Test:** `test_json_that_the_server_rounds_loads_only_with_all_digits` and
  `test_interval_style_applies_only_to_the_casts_of_a_query` in `tests/integration/loading/test_postgres.py`
- **Failed attempts:** Overriding output settings for the whole query changed its rows
  (postgres_output_settings_change_values.md). That is why rounded JSON is refused and not read with all digits.
