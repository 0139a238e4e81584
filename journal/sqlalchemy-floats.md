# A Python float in SQLAlchemy is a DOUBLE, except beside a reflected column

DuckDB converts a FLOAT operand to match a DOUBLE parameter, so `weight == 0.1` finds no row, although the literal `0.1` does.
SQLAlchemy cannot tell the dialect which operands are FLOAT: it gives an expression the type of its left operand, a function often none, and a declared column whatever its author wrote.

| Option | Result |
|---|---|
| Pass a decimal with the float's digits, which adapts to FLOAT and DOUBLE | Built and removed. DuckDB cast text and JSON operands to the decimal's scale, so 0.8 matched 0.84. A `DECIMAL(38,2)` or a BIGINT overflowed the common type. No decimal holds 1e30 or 1e-30 |
| Round to 32 bits if SQLAlchemy's type is `REAL` | Built and removed. FLOAT times DOUBLE has that type, and missed its own value |
| Let the binder choose, with `CASE WHEN typeof(operand) = 'FLOAT'` | Built for extreme values and removed. It is exact, but repeats the operand, and so refused operands with a list or `//`, and parameters with two uses. For all values, it would change the template hash of every comparison of an untyped operand |
| **Adapt only beside a reflected column** | Chosen. The catalog states that type, and `Column.info` carries it through aliases, subqueries and unions |

The wrong guess was that one more case would complete the rewriting: each of its extensions brought a new wrong answer.
Outside `IN` lists, every other operand now gives what the driver gives for the same SQL, which a seeded test checks with 600 comparisons over 13 column types.

The cost is that `abs(weight) == 0.1` and a column that is only declared need `cast(0.1, REAL)`, as in release 0.6.0.
A second wrong guess was that this also held for `in_`. Release 0.6.0 wrote its items as plain literals, which are decimals, and so matched any FLOAT.
Lists have those decimals again, unless every column of the operand is text or is reflected with another type, and it has no cast to a float: those would be rounded, or could overflow.
An item of 2^53 or more also makes the list decimals, which keeps integers exact. As in 0.6.0, a float that prints with an exponent makes the whole list DOUBLE.
DuckDB's casts of about 4,000 random decimals to FLOAT and DOUBLE were all exact. One decimal stays a parameter, so that the node refuses an untyped text column.

A parameter that a FLOAT column shares with another use is bound under two names; refusing it broke programs of 0.6.0.
A shared list is expanded once, as decimals, and is refused only if a float has an exponent.
