# An IN list of over 10,000 values crashed the planner

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** The contract was invalid: "the planner failed 3 times".
- **Cause:** An optional rewrite substituted columns in every filter, which refuses large expressions.
- **Fix:** It renumbers the columns, which has no limit.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_filter_with_a_long_list_is_planned`
- **Failed attempts:** None.
