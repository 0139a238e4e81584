# Another spelling of an interval or a list passed a `reject` rule

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A later rule approved `2160 hours` although `== "90 days"` rejects.
- **Cause:** Rules compared such text only as written.
- **Fix:** A value that may denote an interval or list literal of the rule goes to review, if that changes the match.
- **Cost:** More reviews: only intervals of one integer and one unit are proved different.
- **Test:** `tests/unit/policy/test_conditions.py::test_other_spelling_of_an_interval_or_list_needs_an_officer`
- **Failed attempts:** Casting with DuckDB, which the node process must not import.
