# Open: `strftime(x, $format)` gives every group the size 1

- **Found by:** a model-run test.
- **Symptom:** `postcondition_failed`, however large the groups are.
- **Cause:** DuckDB evaluates the format while it binds, so the plan has no parameter from which to generate the query that
  measures the groups.
- **Fix:** None. A literal format works.
- **Cost:** None.
- **Test:** `tests/integration/analyses/test_known_issues.py::test_format_parameter_keeps_the_group_size`, an expected
  failure
- **Failed attempts:** Rejected without building it: mapping the bound constant back to its parameter also changes flows,
  reuse and the check of value-dependent types.
