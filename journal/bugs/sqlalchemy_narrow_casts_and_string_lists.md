# SQLAlchemy's cast of a decimal overflowed, and lists failed on a `String` operand

- **Found by:** a model-run test of [an earlier fix](sqlalchemy_trusts_declared_cast_and_text_types.md).
- **Symptom:** `cast(amount, Numeric) * rate` failed the run. Over 32 dates or integers were refused beside text. `in_([1.1])` missed a FLOAT that was declared as `String`.
- **Cause:** The cast of a reflected decimal was omitted, so the product had 18 digits. A `String` operand counted as untyped for every list, and never as a possible FLOAT.
- **Fix:** A decimal of under 19 digits is widened with `cast_to_type`, which keeps its actual scale. Only a list of text treats `String` as untyped. A column that is declared as `String` may be a FLOAT.
- **Cost:** Over 32 floats are refused beside real text that is declared as `String`, as fewer were. An expression of a misdeclared FLOAT still misses: decimals would round text in a tuple.
- **Test:** `test_cast_of_a_reflected_decimal_widens_it`, `test_long_list_of_dates_or_integers_matches_text` and
  `test_float_list_matches_a_float_that_is_declared_as_string` in `tests/integration/api/test_driver_values.py`.
- **Failed attempts:** Adding a zero of 19 digits widens too, but is no safe form.
