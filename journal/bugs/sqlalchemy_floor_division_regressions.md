# SQLAlchemy's exact `//` was no safe form, failed on zero, and grew exponentially

- **Found by:** a model-run test of the fix of `sqlalchemy_floor_division_rounds.md`.
- **Symptom:** `age // 10` waited for a waiver under `min_group_size`. One zero divisor failed the run. `amount // 2 // 2 // 2` was 75 KB of SQL.
- **Cause:** One formula served all operands. It had `typeof`, narrowing casts and subtractions, and repeated each operand.
- **Fix:** An integer by a literal is `x // n - CAST(x % n / n < 0 AS TINYINT)`, and the planner admits that subtraction: for n >= 2 the quotient is at most half of a signed type's range.
  A decimal column of up to 15 digits by a literal is `FLOOR(x / n)`, which is exact. Other nested divisions name their operands once, in a lambda. A zero divisor becomes NULL. That chain is now 185 bytes.
- **Cost:** The divisor is part of the template hash. A node of 0.6.0 does not know the subtraction as a safe form.
- **Open:** Wider decimals, `UBIGINT`, non-integer divisors, and chains of over three integer divisions are exact, but no safe form.
- **Test:** `tests/integration/api/test_driver_values.py`, the tests with `floor_division` in their names.
- **Rejected:** `FLOOR(x / n)` for integers is inexact above 2^53. The former safe operations cannot round a large negative quotient down.
- **Failed attempt:** Matching the cast's error text in the driver's exception passed vacuously, since the exception quotes the SQL. The test now runs that SQL in a local engine.
- **A second reading** of the planner's new form found that a filter took `TRY_CAST(x // 2 AS TINYINT) - flag` for total, although it overflows. `TRY_CAST` is now excluded: `tests/unit/planner/test_quotient_decrement.py`.
- **A leak,** which a model-run test then showed: a constant Boolean that is cast through `BIT` gave a large decrement, whose overflow revealed whether one row had a value below a bound. The decrement must now read a column, so that each of its casts is checked, and the divisor may be cast only between integer types.
