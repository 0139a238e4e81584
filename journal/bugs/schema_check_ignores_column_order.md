# The schema check missed a changed order of columns

- **Found by:** a model-run test of the fixes to the planner.
- **Symptom:** After a replacement during the review, a UNION of `SELECT *` swapped payer and payee.
- **Cause:** The check compared the result's columns and the column uses, which a permutation keeps.
- **Fix:** If a column that is read has moved, SQL with a star, column aliases, `#1` or a row value is refused as
  `input_unavailable`.
- **Cost:** Such a contract must be submitted again, also if its star does not depend on the order.
- **Test:** `tests/integration/consent/test_column_order.py::test_run_is_refused_if_it_reads_moved_columns_by_position`
- **Failed attempts:** None.
