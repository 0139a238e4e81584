# SQLAlchemy's `in_` missed the rows of a FLOAT that was no reflected column

- **Found by:** a model-run comparison of the drivers with release 0.6.0.
- **Symptom:** `weight.in_([0.1, 2.3])` selected no row, and `not_in` every row, for a declared column, an expression or `text()`.
- **Cause:** the items had become DOUBLE parameters, whereas 0.6.0 wrote decimals, which DuckDB converts to FLOAT.
- **Fix:** the items are [decimals again](../sqlalchemy-floats.md) if the operand may be a FLOAT. Such a list has no list parameter.
- **Test:** `test_in_list_matches_an_operand_that_is_not_reflected` in `tests/integration/api/test_driver_values.py`.
