# SQLAlchemy failed on casts and text lists whose operand had another type in DuckDB

- **Found by:** a model-run comparison of the clients with 0.6.0. The loss of the safe form showed while the fix was tested.
- **Symptom:** `round(cast(extract('epoch', t), Numeric), 2)` failed the run. `in_(['4711'])` was refused for a BIGINT that a model declares as `String`.
  `sum(cast(amount, Numeric))` was no safe form for a decimal column.
- **Cause:** The dialect chose the SQL of the cast, and a list parameter, by SQLAlchemy's type of the operand.
- **Fix:** The binder chooses the cast's type: `struct_extract` with a key from `typeof` gives `cast_to_type` its prototype. A reflected decimal column needs no cast.
  A text list is one parameter only for a reflected `VARCHAR` column, and is otherwise treated like that of an untyped operand.
- **Cost:** The cast repeats its operand up to nine times instead of twice, so that of a scalar subquery is no safe form. Without reflection, a list of over 32 strings is
  literals, which a tokenized column refuses, as in 0.6.0.
- **Test:** `tests/integration/api/test_driver_values.py`: `test_cast_to_numeric_follows_the_actual_type`, `test_cast_of_a_decimal_to_numeric_is_a_safe_form` and
  `test_text_list_matches_another_type_that_is_declared_as_string`.
- **Failed attempts:** A prototype with a decimal's own type did not restore the safe form, since the planner still saw a cast.
