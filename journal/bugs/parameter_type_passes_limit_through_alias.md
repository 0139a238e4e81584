# An alias or a comment hid how the SQL uses a limited parameter

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Text met `values: [inactive]` and selected `active` through a CTE's column. A list met `values` under
  `status <> $s::VARCHAR` and excluded nothing. `reject` rules missed text for a list, and 1.4 under `($p)::LONG`.
- **Cause:** The unsafe spellings were listed.
- **Fix:** The safe uses are listed, over tokens. From any other position, a parameter may reach every list operation or
  cast of its statement.
- **Cost:** More reviews, such as for text in a CTE beside an unrelated `length`.
- **Test:** `tests/unit/policy/test_conditions.py::test_values_bind_every_operation_that_a_parameter_may_reach`, and the
  next test
- **Failed attempts:** None.
