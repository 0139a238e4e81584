# An array parameter bound other values than it held

- **Found by:** a model-run test of the clients.
- **Symptom:** A Polars series lost nanoseconds, a pandas series of a date and a timestamp lost the time, periods became integers, and `datetime64[10s]` gave 1975 for 2026.
- **Cause:** `pyarrow.array` inferred one type and coerced the items, before the checks of parameters saw them.
- **Fix:** `client/arrays.py` passes object arrays item by item, exports Polars series as Arrow, normalizes NumPy's units, and refuses periods.
- **Cost:** Such arrays are refused, as their lists are.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_array_parameter_*`.
