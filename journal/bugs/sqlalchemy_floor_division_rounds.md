# SQLAlchemy's `//` rounded integers above 2^53

- **Found by:** a model-run test of the clients.
- **Symptom:** Three card numbers `// 10` gave one float.
- **Cause:** SQLAlchemy wrote `FLOOR(a / b)`, and DuckDB's `/` is floating point.
- **Fix:** The dialect subtracts the exact remainder, divides, and rounds down for opposite signs. Decimals and untyped operands get an estimate and one exact correction.
- **Cost:** The SQL repeats each operand. A quotient of decimals beyond `BIGINT`, and a division by zero, refuse the run.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_floor_division_is_exact`.
- **Failed attempts:** DuckDB's `//` alone truncates toward zero, and gives 2.9999999999999996 for `0.3 // 0.1`. A `BIGINT` estimate times the divisor overflowed for `UBIGINT`, so that product is a decimal.
  The first fix trusted SQLAlchemy's types, which call `a / b` a decimal. A model-run test found that `(100 / 100) // 0.1` gave 9, since the remainder of a `DOUBLE` is inexact. The SQL now tests `typeof` of each operand.
