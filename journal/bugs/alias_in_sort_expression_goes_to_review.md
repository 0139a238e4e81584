# A template with an alias in a sort expression goes to review (open)

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** Beside an unchanged table of the requester, `ORDER BY total / n` and `HAVING abs(total) > 1` go to review,
  although `docs/policy.md` allows aliases in both clauses. 0.4.0 approves them. `ORDER BY total` is still approved.
- **Cause:** `_resolve_select` in `planner/name_bindings.py` exempts an alias only as a whole sort key, or in `HAVING`
  outside a call. Elsewhere it reports a column that could take precedence, even if the table has no such column.
- **Fix:** None yet. Repeat the expression instead of naming its alias.
- **Test:** `tests/unit/planner/test_name_bindings.py::test_alias_in_a_sort_or_having_expression_passes_without_such_a_column`
- **Failed attempts:** None was made.
