# A filter on `date_part` of a TIMESTAMP_NS lost rows

- **Found by:** a model-run test of SQL results.
- **Symptom:** `date_part($unit, booked_at) = $value` counted 90 rows, and then 0.
- **Cause:** DuckDB 2.0.1 derives wrong bounds for that overload, and skips row groups by them even without
  `statistics_propagation`.
- **Fix:** That statement has the conservative plan, so the escrow evaluates it on Arrow rows. An owner evaluates each term with a
  function outside the list of total operations inside `coalesce`, through which DuckDB derives no bounds. A job's tables, such as
  the `result` of postconditions, hide the bounds of nanosecond columns.
- **Cost:** No row group is skipped by such a term; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_table_of_a_job_is_filtered_by_a_part_of_nanoseconds`
- **Failed attempts:** None.
