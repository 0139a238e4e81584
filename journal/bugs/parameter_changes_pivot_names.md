# A parameter changed the column names of a PIVOT

- **Found by:** a model-run test of SQL results.
- **Symptom:** With `USING sum(id * $n), count(*)`, names contained the planner's cast.
- **Cause:** Only select items kept the names of their original text.
- **Fix:** The aggregates of a PIVOT keep theirs too.
- **Cost:** A stored contract of that form has other result columns than its flows, and must be submitted again.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_parameter_keeps_the_column_names_of_a_pivot`
- **Failed attempts:** None.
