# Offsets, booleans among numbers, `date64` values and fractional intervals changed on load

- **Found by:** a model-run test of the clients.
- **Symptom:** `DateOffset(day=15)` loaded as the interval 0, and `3 * DateOffset(days=2)` as 2 days. `[1.5, True]` became `[1.5, 1.0]`. A `date64` lost its time of day.
  As `INTERVAL`, `1.9 years` loaded as 1 year 11 months, and `0.5 microseconds` as 0.
- **Cause:** The check of Arrow's inference skipped intervals and floats. DuckDB's scan truncates a `date64`, and its cast rounds a fraction of a unit.
- **Fix:** Each is refused, also when nested. The check of inferred values applies to a function's result too. A fraction passes if it is exact with months of 30 days, as `1.5 years` is.
- **Cost:** From single runs on 3 cores, 200,000 intervals that all have a fraction take 1.8 s instead of 0.5 s; those without a point skip the test. Two object columns of floats take 0.24 s instead of 0.20 s.
  At 100 rows, neither differs by more than 0.02 s.
- **Test:** `tests/unit/loading/test_inferred_values.py`, `tests/unit/loading/test_nested_text.py::test_fraction_of_an_interval_unit_is_exact_or_refused`
- **Failed attempts:** None.
