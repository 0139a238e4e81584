# A `TIMETZ` of a lossless DuckDB export changes during a load (open)

- **Found by:** a model-run test of recent loading fixes.
- **Symptom:** From a relation whose connection sets `arrow_lossless_conversion`, `TIMETZ '24:00:00+00'` loads as `00:00:00+00`, and
  `10:00:00+02` in a `UNION` as `08:00:00+00`. Without the setting, the first loads as `TIME '24:00:00'` and the second is refused.
- **Cause:** DuckDB normalizes a `TIMETZ` to UTC, modulo 24 hours, in a Parquet round trip. The load's checks miss these two cases.
- **Fix:** None. Both should be refused.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_lossless_export_of_a_zoned_time_is_loaded_exactly_or_refused`
  (expected failure)
- **Failed attempts:** No fix was attempted.
