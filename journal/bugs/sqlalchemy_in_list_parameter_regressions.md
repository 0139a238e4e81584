# Binding `in_` as parameters missed FLOAT rows, and refused valid statements

- **Found by:** a model-run test of the fix in `sqlalchemy_in_list_changes_items.md`.
- **Symptom:** `in_([0.1])` missed a FLOAT 0.1, and `float(2**53)` matched 2^53 + 1. Refused: 33 date strings for `func.date(x)`, one list written in both `select` and `group_by`, and lists that together exceeded the limits on parameters.
- **Cause:** A `DOUBLE` or `VARCHAR[]` parameter does not adapt to its operand as a literal does. Each list chose its form without regard to the others.
- **Fix:** A float becomes an integer or a decimal with its digits; for a `REAL` operand, a list with a float beyond that range becomes text. Long text lists for untyped operands are literals.
  Equal lists on equal operands share their parameters, and lists beyond the limits are literals.
- **Cost:** Lists of decimals and fractions are no list parameter. With a float of over 24 decimals or beyond `BIGINT`, a FLOAT operand that SQLAlchemy does not know as `REAL` may be compared as `DOUBLE`.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_in_list_*` and `test_other_forms_of_in`.
- **Failed attempts:** Text within a tuple did not match a FLOAT, so such a field is rounded to FLOAT instead. Floats of 16 or more digits first stayed `DOUBLE`, on the wrong guess that DuckDB's cast
  from a decimal is inexact; it was exact for 2,000 random floats. A list parameter of decimals is rounded to the scale of a `DECIMAL(38,2)` operand.
