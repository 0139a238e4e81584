# A struct with an empty field name made its table unreadable

- **Found by:** a model-run test of table upkeep.
- **Symptom:** The load succeeded, and then every query and `delete-rows` failed.
- **Cause:** Only top-level names were checked, and SQL cannot express that type. A column name with the planner's
  reserved text had the same effect on queries.
- **Fix:** A node refuses a part with a type that DuckDB cannot parse back, or with such a name. A table that already
  has one must be replaced.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/loading/test_column_names.py::test_column_that_no_query_could_read_is_refused`
- **Failed attempts:** None.
