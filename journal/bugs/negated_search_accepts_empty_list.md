# An empty list met a template's limits in a negated search

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** With `values: [SE]`, a template approved `[]` for `NOT (country IN $c)` and
  `NOT list_contains($c, country)`, and the result covered SE too, as in 0.4.0.
- **Cause:** `_SEARCH_USES` in `policy/parameter_uses.py` detected a negation only directly before `IN`.
- **Fix:** An empty list meets the limits only if nothing but `AND` and `OR` lies between each search and the outermost
  `WHERE`, and the statement is no `EXCEPT`.
- **Cost:** An empty list that a CTE, a subquery or a join condition searches goes to review. Other lists are not affected.
- **Test:** `tests/unit/policy/test_conditions.py::test_empty_list_in_a_negated_search_goes_to_review`
- **Failed attempts:** Rejected without building it: a list of negations. `= false`, `CASE`, an outer join and a count of 0
  also negate.
