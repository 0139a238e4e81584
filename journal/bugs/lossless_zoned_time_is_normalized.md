# A `TIMETZ` of a lossless DuckDB export changes during a load

- **Found by:** a model-run test of recent loading fixes.
- **Symptom:** From a relation whose connection sets `arrow_lossless_conversion`, `TIMETZ '24:00:00+00'` loads as `00:00:00+00`, and
  `10:00:00+02` in a `UNION` as `08:00:00+00`. Without the setting, the first loads as `TIME '24:00:00'` and the second is refused.
- **Cause:** DuckDB normalizes a `TIMETZ` to UTC, modulo 24 hours, in a Parquet round trip. The load's checks miss these two cases.
- **Fix:** Both are refused, also from an Arrow table. So is an `INTERVAL` in a `UNION`, and one with microseconds that a declared cast yields.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_time_that_parquet_would_change_is_refused`
- **Failed attempts:** None.
