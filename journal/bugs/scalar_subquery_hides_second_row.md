# A filter on a scalar subquery hid its second row

- **Found by:** a model-run test of SQL results.
- **Symptom:** A result was delivered where DuckDB fails with "More than one row returned by a subquery".
- **Cause:** Inference treated the subquery's join as a LEFT JOIN, so owners applied the outer filter to its rows.
- **Fix:** The subquery gets only the restrictions that follow from the outer row and the correlation.
- **Cost:** Owners release the rows that fail such a filter.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_filter_on_a_scalar_subquery_does_not_hide_its_second_row`
- **Failed attempts:** None.
