# A filter on `date_trunc('hour', <date>)` selected and deleted the wrong rows

- **Found by:** a model-run test of SQL results.
- **Symptom:** `= '2026-03-08'` found nothing, and `> '2026-03-08'` included that day.
- **Cause:** DuckDB 2.0.1 rewrites the comparison as a range, whose upper bound it truncates to a DATE.
- **Fix:** In workers, a macro wraps the call in `coalesce`, which that rule does not match. `delete-rows` runs without expression
  rewrites.
- **Cost:** Such a filter skips no row group; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_owner_selects_and_deletes_the_matching_rows`
- **Failed attempts:** None.
