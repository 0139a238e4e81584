# SQLAlchemy's rewriting of floats changed answers

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** `weight * ratio == value` missed its row. 401 floats in `in_` rounded a JSON operand. `abs(total) > 1/3` overflowed a `DECIMAL(38,2)`. A list with two operands suited only the last.
- **Cause:** Floats became decimals or 32-bit values according to SQLAlchemy's type of the operand, which is a guess for an expression.
- **Fix:** A float is a DOUBLE, except beside a reflected column. See [the decision](../sqlalchemy-floats.md).
- **Cost:** `abs(weight) == 0.1` misses a FLOAT's 0.1, as in DuckDB with a parameter, and as in 0.6.0.
- **Test:** `tests/integration/api/test_driver_comparisons.py`
