# Saving a step turned row values into structs

- **Found by:** a model-run test of the data plane.
- **Symptom:** `(payer, payee)::VARCHAR` changed, and `edge[1]` failed.
- **Cause:** Arrow has no row type, and the planner has no SQL name to cast back to.
- **Fix:** A step with a row value, a union, a VARIANT or an aggregate state is computed inside its query, and not saved.
- **Cost:** Such a step serves no later run.
- **Test:** `tests/unit/planner/test_determinism.py::test_step_with_a_type_that_arrow_changes_is_not_saved`
- **Failed attempts:** None.
