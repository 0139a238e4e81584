# An unscaled cast to `Numeric` failed under SQLAlchemy 1.4

- **Found by:** a run of the dialect's tests under SQLAlchemy 1.4.
- **Symptom:** `cast(column, Numeric)` raised `AttributeError`.
- **Cause:** The dialect read `operators.floordiv`, which SQLAlchemy 2.0 added.
- **Fix:** It reads the same function from Python's `operator`.
- **Cost:** None.
- **Test:** `tests/integration/api/test_driver_values.py::test_cast_to_numeric_needs_no_floor_division_operator`
