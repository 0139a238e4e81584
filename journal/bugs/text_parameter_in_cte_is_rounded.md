# Text from a CTE or subquery was rounded by a comparison

- **Found by:** a model-run test of the clients.
- **Symptom:** `amount = settings.value`, with the text `1.505`, matched 1.51.
- **Cause:** Every cast of a text column counted as one that the author wrote, which may round.
- **Fix:** Casts that the binder added are told apart by their position in the statement. Text is also followed through scalar
  subqueries.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_text_from_a_subquery_is_not_rounded`
- **Failed attempts:** Comparing the positions of the cast and its operand fails, because a bound column has none.
