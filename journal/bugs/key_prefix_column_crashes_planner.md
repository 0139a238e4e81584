# A column named `_key_...` crashed the planner

- **Found by:** a model-run test of SQL results.
- **Symptom:** A join was refused with "the planner failed 3 times".
- **Cause:** `find_key_column` took each column with that prefix for a group key, also in a fragment of rows.
- **Fix:** It looks only at fragments with group keys, whose column names are all generated.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/loading/test_column_names.py::test_column_may_have_an_internal_name`
- **Failed attempts:** None.
