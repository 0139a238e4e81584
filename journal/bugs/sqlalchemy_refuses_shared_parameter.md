# SQLAlchemy refused a parameter that a reflected FLOAT column shared

- **Found by:** a model-run comparison of the drivers with release 0.6.0.
- **Symptom:** `(weight > threshold) | (ratio > threshold)` raised `CompileError`.
- **Cause:** the parameter needs a rounded and an exact value, but had one name.
- **Fix:** the later variant gets a second name. A shared `IN` list consists of decimals.
- **Test:** `test_float_column_and_another_operand_share_a_parameter` and `..._share_a_list` in `tests/integration/api/test_driver_values.py`.
