# ILIKE lost rows from its second run on

- **Found by:** a model-run test of SQL results.
- **Symptom:** `name ILIKE 'İsmail%'` missed the rows of owners whose names are all ASCII.
- **Cause:** Given the statistics of a decoded table, DuckDB 2.0.1 compares bytes without looking at the pattern. No later release
  exists.
- **Fix:** Workers and `delete-rows` run without `statistics_propagation`. That replaces the workaround for its removal of limits.
- **Cost:** Not measured. Most inputs had no statistics.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_owner_selects_and_deletes_the_matching_rows`
- **Failed attempts:** None.
