# `amount * (1 + $rate)` got the conservative plan

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** The owner released all rows and the filter's column, and a group size or an `aggregate` limit refused the
  run. No release had this bug.
- **Cause:** With values, the binder folds `1 + $rate`. The position of a nested operator does not span its operands, so
  `_has_unmatched_cast` took the missing cast of `1` for a changed type.
- **Fix:** The operands of a folded operator count as folded, unless their text contains a parameter.
- **Cost:** None.
- **Test:**
  `tests/unit/planner/test_parameter_values.py::test_literal_that_is_folded_with_a_parameter_keeps_the_narrow_plan`
- **Failed attempts:** None.
