# SQLAlchemy missed FLOAT rows, did not round misdeclared columns, and failed on valid numbers

- **Found by:** model-run tests of the earlier fixes to `in_` and `//`.
- **Symptom:** `== 0.1`, and a list such as `[0.1, 1e30]`, missed a FLOAT 0.1. `// 2` gave -4.75 for a decimal -7.5 that was declared as `Integer`. Three valid statements failed:
  a large `BIGINT` in a list with 1.2345678901234567e-7, the product of two unscaled casts to `Numeric`, and `// 1` on the largest `UBIGINT`.
- **Cause:** The dialect knows only declared types. A DOUBLE parameter converts a FLOAT operand, and a decimal of 23 places a `BIGINT`. Two scales of 23 exceed 38. `UBIGINT` was no integer to the dialect.
- **Fix:** A compared float is bound as a decimal with its digits, unless its operand is known to be no FLOAT. In a list that no one type suits, the binder chooses each item by `typeof`.
  `//` truncates its quotient, which changes no integer, and the planner admits `trunc` of an integer. A misdeclared decimal of over 15 digits is refused when the SQL is bound.
  The casts of one product share the 23 decimals, and still refuse a value that loses one.
- **Cost:** `//` by a literal has about 200 more bytes of SQL. Rules still see a compared float as a double. Very large and very small floats had [a later fix](sqlalchemy_misses_extreme_floats.md).
- **Test:** `tests/integration/api/test_driver_values.py`, `tests/unit/planner/test_quotient_decrement.py`. DuckDB's cast of a decimal to FLOAT and to DOUBLE was exact for 4,200 random floats of 2 to 17 digits.
- **Failed attempts:** `type_coerce` renames a parameter, so its expression no longer matched `GROUP BY`. `error()` is no constant for the binder. `struct_extract` with a missing field gave a good message, but was no safe form.
  Under SQLAlchemy 1.4, the first version failed on every `between`, whose bounds have no type there, and on a product of three casts, which is nested there.
