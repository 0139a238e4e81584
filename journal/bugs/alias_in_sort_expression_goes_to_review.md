# A template with an alias in a sort expression went to review

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** Beside an unchanged table of the requester, `ORDER BY total / n` and `HAVING abs(total) > 1` went to review,
  although `docs/policy.md` allows aliases in both clauses. No release had this bug.
- **Cause:** `_resolve_select` in `planner/name_bindings.py` exempted an alias only as a whole sort key, or in `HAVING`
  outside a call. Elsewhere it reported a column that could take precedence, even if the table had no such column.
- **Fix:** In these clauses, an alias passes while no input column has its name. The
  [hash](catalog_change_rebinds_template_name.md) detects a column that was dropped since the review.
- **Cost:** A hash of 0.4.0 does not detect that drop, as in 0.4.0.
- **Test:** `tests/unit/planner/test_name_bindings.py::test_alias_in_a_sort_or_having_expression_passes_without_such_a_column`
- **Failed attempts:** None.
