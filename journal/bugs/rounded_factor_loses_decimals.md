# `round` of a cast in a product lost decimals

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** `a * b * round(cast(x, Numeric), 14)` kept 11 decimals.
- **Cause:** The casts of a product share 23 decimals. That also reached a cast inside `round`, which has no check for lost digits.
- **Fix:** The argument of `round` is no factor of the outer product.
- **Cost:** None.
- **Test:** `tests/integration/api/test_driver_values.py::test_rounded_factor_keeps_its_decimals`
