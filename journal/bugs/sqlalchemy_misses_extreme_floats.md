# SQLAlchemy missed FLOAT rows for 1e30, 1e-30 and tuples

- **Found by:** model-run tests of the clients.
- **Symptom:** `== 1e30` and `== 1e-30` missed the rows of a FLOAT expression that was not declared as `REAL`. `tuple_(...) == (0.1, ...)` missed those of any.
- **Cause:** No decimal holds such a value, so it was a DOUBLE, which converts the operand. The SQL is cached for all values. A tuple's fields were not adapted at all.
- **Fix:** Each field is adapted. The compiler records each compared parameter's operand, and an execution with such a value lets the binder choose by `typeof`, as a list does.
- **Cost:** One pass over the SQL at each execution. Such a value is refused if its parameter has two uses, or its operand contains an `IN` list or `//`, unless the operand is a `REAL`.
- **Test:** `tests/integration/api/test_driver_comparisons.py`.
- **Since then:** The choice by `typeof` is [removed](../sqlalchemy-floats.md), and only reflected columns are adapted.
- **Rejected:** Refusing every such value would break `p_value < 1e-30` on a DOUBLE. `typeof` in every comparison would change the SQL that templates have approved.
