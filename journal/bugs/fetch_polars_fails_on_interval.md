# `fetch_polars` failed for a result with an INTERVAL

- **Found by:** a model-run test of the clients.
- **Symptom:** It raised Polars' `ComputeError`. An infinite `TIMESTAMP_S` became a time in 1969.
- **Cause:** The table was passed to Polars unconverted.
- **Fix:** An interval without months becomes a duration. A column that Polars cannot hold is refused by name.
- **Cost:** Intervals are converted in Python; not measured.
- **Test:** `tests/unit/api/test_outputs.py::test_polars_has_an_interval_as_a_duration`,
  `tests/unit/api/test_outputs.py::test_value_that_polars_cannot_hold_is_refused`
- **Failed attempts:** None.
