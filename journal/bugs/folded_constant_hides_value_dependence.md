# A folded constant hid a type that depends on a parameter's value

- **Found by:** a unit test of the inputs close to [another fix](folded_literal_selects_conservative_plan.md).
- **Symptom:** In stages, `sum(x * (cast_to_type(1.3, date_part($unit, ...)) + $rate))` differed from DuckDB's result.
  This was not tried on running nodes or on 0.4.0.
- **Cause:** The plan without values has a constant for `cast_to_type`. The plan with values folds the whole sum, so it
  has no node at that position to compare.
- **Fix:** A constant whose text contains a parameter, and which the plan with values lacks, selects the conservative
  plan.
- **Cost:** Such a statement gets that plan even if the constant is the same for every value.
- **Test:**
  `tests/unit/planner/test_parameter_values.py::test_folded_cast_whose_type_depends_on_a_value_has_the_conservative_plan`
- **Failed attempts:** None.
