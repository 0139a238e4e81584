# A purge by year missed the rows of a TIMESTAMP_NS column

- **Found by:** a model-run test of tables.
- **Symptom:** `delete-rows` succeeded, and the rows stayed.
- **Cause:** See `date_part_on_nanoseconds_changes_between_runs.md`.
- **Fix:** `delete-rows` evaluates its condition on every row, without statistics or expression rewrites.
- **Cost:** It reads the condition's columns of every part; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_owner_selects_and_deletes_the_matching_rows`
- **Failed attempts:** None.
