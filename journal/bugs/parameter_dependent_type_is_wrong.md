# A column whose type depends on a parameter got another type in a step or stage

- **Found by:** a model-run test of SQL results.
- **Symptom:** A saved `date_part($unit, booked_at)` was a DOUBLE, so `part // 6` gave 24 groups instead of 4.
- **Cause:** Stored columns were cast to the type that the statement has without values.
- **Fix:** Such a statement gets the conservative plan (see `parameter_type_bypasses_table_limits.md`). It runs as written in one
  job, and its steps are computed but not saved.
- **Cost:** No saving, reuse or stages for such a statement; not measured.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_step_whose_type_depends_on_a_value_is_computed_without_saving`
- **Failed attempts:** None.
