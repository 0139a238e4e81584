# A filter on `date_sub` lost rows near the end of a month

- **Found by:** a model-run test of SQL results.
- **Symptom:** An owner whose rows are from January 30 and 31 released none.
- **Cause:** DuckDB 2.0.1 takes the function to be monotonic, both in `statistics_propagation` and when it skips row groups. On
  150 small random tables, none of about 70 other expressions lost a row that way.
- **Fix:** In workers, a macro passes the part as a value that is not constant. `delete-rows` pushes no filter into the Parquet
  reader.
- **Cost:** `date_sub` reads its part for each row, and `delete-rows` skips no row group; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_owner_selects_and_deletes_the_matching_rows`
- **Failed attempts:** Disabling `statistics_propagation` is not enough. Neither is wrapping the result in `xor`, `greatest` or
  `coalesce`.
