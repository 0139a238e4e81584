# An empty list meets a template's limits in a negated search (open)

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** With `values: [SE]`, a template approves `[]` for `NOT (country IN $c)` and
  `NOT list_contains($c, country)`, and the result covers SE too, as in 0.4.0. `country NOT IN $c` goes to review.
- **Cause:** `_SEARCH_USES` in `policy/parameter_uses.py` detects a negation only directly before `IN`.
- **Fix:** None yet. Write `NOT IN`.
- **Test:** `tests/unit/policy/test_conditions.py::test_empty_list_in_a_negated_search_goes_to_review`
- **Failed attempts:** None was made.
