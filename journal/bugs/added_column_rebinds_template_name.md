# An added column of the requester rebound a template's name

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A column took over a select alias, a name after `r.*`, or a correlated name. A STRUCT column named like a
  table alias delivered all 200 balances.
- **Cause:** The check compared column uses after adding or dropping the names of the owner's table columns, and knew no
  other names.
- **Fix:** `planner/name_bindings.py` resolves each name and position in DuckDB's order of scopes, as if the tables of
  the requester and the recipients could have any column. A second possible binding goes to review. For the forms that
  this left open, see [the next fix](catalog_change_rebinds_template_name.md).
- **Cost:** More templates go to review although no table changed, such as one with an alias in `GROUP BY` or `QUALIFY`
  beside a requester's table.
- **Test:** `tests/unit/planner/test_name_bindings.py`
- **Failed attempts:** Two earlier fixes compared plans. A hash of the bindings would close the open forms, but
  invalidates stored templates.
