# Saving a step dropped the tag of a NULL union member

- **Found by:** a model-run test of the data plane.
- **Symptom:** `union_tag` was NULL for half of the rows.
- **Cause:** Arrow's unions have no validity of their own.
- **Fix:** A step with a row value, a union, a VARIANT or an aggregate state is computed inside its query, and not saved.
- **Cost:** Such a step serves no later run.
- **Test:** `tests/unit/planner/test_determinism.py::test_step_with_a_type_that_arrow_changes_is_not_saved`
- **Failed attempts:** None.
