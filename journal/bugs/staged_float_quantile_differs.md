# A staged FLOAT quantile differed beside an infinite value

- **Found by:** a model-run test of the data plane.
- **Symptom:** Stages gave -inf where one job gives NaN.
- **Cause:** DuckDB interpolates FLOAT from the difference of its neighbors, and DOUBLE from their weighted sum. Stages used the
  latter for both.
- **Fix:** Each type has DuckDB's formula.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_determinism.py::test_staged_quantile_between_values_that_are_not_finite`
- **Failed attempts:** None.
