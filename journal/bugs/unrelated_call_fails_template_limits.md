# A listed value was outside a template's limits beside a call on another column (partly open)

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** `country = trim($c)` beside `length(name)`, and `array_contains($c, country)` beside `id::VARCHAR`, went to
  review. 0.4.0 approved them.
- **Cause:** From a position that `policy/parameter_uses.py` does not list, a parameter may reach every operation.
- **Fix:** It lists `trim`, `CASE $c WHEN`, `IS DISTINCT FROM`, and the other names of list searches. After a second
  test, it also lists `LIKE '%' || $c`, the pattern of `regexp_matches`, `WHEN $c THEN` and either argument of `list_has_any`,
  and allows `[]` in `array_contains`.
- **Open:** `SELECT $c AS label` beside such a call or, if `$c` is a list, beside a column's cast to text.
- **Cost:** None.
- **Test:** `tests/unit/policy/test_conditions.py::test_calls_on_other_columns_do_not_affect_a_listed_value`, and the expected
  failures `test_listed_value_as_a_label_is_approved_beside_a_call_on_another_column` and
  `test_list_as_a_label_is_approved_beside_a_cast_of_another_column`
- **Failed attempts:** Rejected without building it: exempting an alias that is named once. `COLUMNS(*)`, a column list and a
  union reach it without its name.
