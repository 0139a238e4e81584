# An aliased expression with a parameter no longer matched its GROUP BY key

- **Found by:** a model-run test of the fixes to the planner, and generated queries.
- **Symptom:** A valid contract was refused with "must appear in the GROUP BY clause". No release had this defect.
- **Cause:** The check of parameter values (see `parameter_type_bypasses_table_limits.md`) replaced only the uses that can reach a
  function.
- **Fix:** It replaces every use of such a parameter. It also accepts calls that DuckDB merges because two values are equal.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_group_key_with_a_parameter_keeps_the_narrow_plan`
- **Failed attempts:** None.
