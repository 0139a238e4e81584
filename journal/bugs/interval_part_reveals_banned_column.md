# A date part of an interval failed on one person's row

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 16 rule-approved runs that saved `CASE WHEN tax_id >= n THEN dayofweek(span) END` gave an exact value.
- **Cause:** Date parts counted as total by name. DuckDB binds `dayofweek` of an interval, and fails on each row.
- **Fix:** The total parts are listed for each type.
- **Cost:** None known.
- **Test:**
  `tests/unit/planner/test_released_columns.py::test_saved_column_that_selects_a_failing_value_counts_as_output`
- **Failed attempts:** None.
