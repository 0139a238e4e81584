# A Python float beside a `FLOAT`

A Python float has 64 bits, so it is a `DOUBLE`, and 0.1 differs from the 32-bit 0.1. DuckDB itself answers false to `0.1::FLOAT = $p` and true to `0.1::FLOAT > $p` for it.
A run must give the answer of pooled DuckDB, so a node cannot round the value. A client could, if it knew the operand's type.

[Three ways to do that were built and removed](../sqlalchemy-floats.md): a decimal, SQLAlchemy's own type, and a `typeof` test in the SQL. The first two gave new wrong answers, and the third refused valid SQL.
The catalog states the type of a reflected column, and there the client rounds.

A refusal was not built. The same rounding decides `>` and `<=`, so it would have to cover every comparison of a `FLOAT` with a float that 32 bits do not hold, such as `score > 0.8`.
Those queries run on 0.6.0 and give DuckDB's answer.

Tests: the two expected failures in `tests/integration/api/test_driver_values.py`
