# The driver dropped the nanoseconds of a `TIME_NS`

- **Found by:** a model-run test of the clients.
- **Symptom:** Three distinct times were fetched as equal.
- **Cause:** The cursor relied on `to_pylist` to raise for a value that Python cannot hold.
- **Fix:** It checks times at any depth, and raises `DataError` for nanoseconds, 24:00:00 and an infinite `TIMESTAMP_NS`.
- **Cost:** One cast per time column and batch.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_result_that_python_would_change_is_refused`.
