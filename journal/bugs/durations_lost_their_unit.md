# The command line wrote durations without their unit

- **Found by:** a model-run test of the clients.
- **Symptom:** A function's two columns of 90 seconds were printed, and written to CSV and JSON, as `90` and `90000000000`.
- **Cause:** Arrow's cast of a duration to text gives its tick count.
- **Fix:** A duration is written like an `INTERVAL`, as `00:01:30`, also in a list or a dictionary. Nanoseconds are kept. Parquet output keeps the type.
- **Cost:** Such a column is formatted in Python, as intervals are.
- **Test:** `tests/unit/api/test_durations_and_parameters.py::test_duration_is_written_like_an_interval`
- **Failed attempts:** None.
