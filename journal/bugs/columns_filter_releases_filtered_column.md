# A filter with `COLUMNS(...)` released the column that it read

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `WHERE COLUMNS('balance') > 30000` sent `balance` to the escrow.
- **Cause:** A term with a star always stayed in the statement.
- **Fix:** It is removed like any other, if the owners apply every term that it expands to.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_released_columns.py::test_column_that_only_a_star_filter_reads_is_not_released`
- **Failed attempts:** None.
