# The keys of a trace disclosed the values of a column that allows only `join`

- **Found by:** a model-run review of the code, and reproduced on running nodes.
- **Symptom:** A trace that starts from guesses joined to another owner's column sent the matching guesses to the traced table's owners. The flows listed only `join` for that column.
- **Cause:** Only the columns in `share_join_keys` got the use `output`, although a trace's keys come from a query with joins.
- **Fix:** The keys' query has the lineage of a result, apart from the column that the keys are looked up in.
- **Cost:** Such a contract needs `output` on that column. One that 0.4.0 approved must be proposed again.
- **Test:** `tests/unit/planner/test_trace_keys.py::test_trace_outputs_a_column_that_its_keys_equal`
- **Failed attempts:** None.
