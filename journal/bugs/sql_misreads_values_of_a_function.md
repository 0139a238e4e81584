# SQL read other values than a function had returned

- **Found by:** two model-run tests, of query answers and of the clients.
- **Symptom:** An attached run with the durations 0, 400 and 800 ns had one distinct value. Categories in a list of fixed size read as their
  indexes, and passed a postcondition that was false.
- **Cause:** DuckDB reads Arrow's durations and intervals in microseconds, and ignores a dictionary below a fixed-size list. Loads check both,
  but attached runs and postconditions gave it a function's output unchecked.
- **Fix:** Both refuse the run if the SQL reads such a column. Durations of whole microseconds, and other columns, still work.
- **Cost:** One cast of each nanosecond column that the SQL reads.
- **Test:** `tests/integration/analyses/test_attachments.py::test_sql_never_reads_other_values_than_a_function_returned`
