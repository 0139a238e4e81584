# `cast(x, Numeric)` rounded to three decimals

- **Found by:** a model-run test of the clients.
- **Symptom:** 1,000 rates of 0.000420 summed to 0.
- **Cause:** A bare `NUMERIC` is `DECIMAL(18,3)` in DuckDB.
- **Fix:** The cast adds a decimal zero, which widens an integer and keeps any other number. `DECIMAL(38,18)` would still round, and overflow in products.
- **Cost:** A cast of text needs a precision and a scale. A `DOUBLE` stays one.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_cast_*`.
