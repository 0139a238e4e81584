# Comparing a struct's field with NULL failed

- **Found by:** a model-run test of tables.
- **Symptom:** `payer.code IN (5, NULL)` failed a run and `delete-rows`.
- **Cause:** DuckDB 2.0.1 has an internal error when it maps such a filter to a Parquet file with a declared schema.
- **Fix:** Owners evaluate a term on a struct inside `coalesce`, and `delete-rows` pushes no filter into the reader.
- **Cost:** No row group is skipped by such a term; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_owner_selects_and_deletes_the_matching_rows`
- **Failed attempts:** None.
