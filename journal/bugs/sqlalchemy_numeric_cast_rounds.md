# `cast(x, Numeric)` rounded to three decimals

- **Found by:** a model-run test of the clients.
- **Symptom:** 1,000 rates of 0.000420 summed to 0.
- **Cause:** A bare `NUMERIC` is `DECIMAL(18,3)` in DuckDB.
- **Fix:** For an integer or a decimal, the cast adds a decimal zero; `DECIMAL(38,18)` would still round, and overflow in products. Floats, text, untyped operands and anything with a `/` pass through
  their text to `DECIMAL(38,23)`, and the run is refused if digits are lost, except in the argument of `round`.
- **Cost:** The product of two such wide casts, and a `DOUBLE` column that a model declares as `Numeric`, need a precision and a scale. Both were fixed later: [the product](sqlalchemy_trusts_declared_number_types.md), and [the column](sqlalchemy_trusts_declared_cast_and_text_types.md).
- **Failed attempts:** The first fix added the zero to every operand. A model-run test of it found that a `DOUBLE` stayed one, so `round(cast(1.005, Numeric), 2)` gave 1.0, and that booleans and text failed.
  The direct cast of a `DOUBLE` to 18 decimals gives 1.004999999999999872.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_cast_*`.
