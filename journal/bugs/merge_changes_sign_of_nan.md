# Writing a part changed the sign of NaN

- **Found by:** a model-run test of tables.
- **Symptom:** After eight appends were merged, every NaN had the sign of the first.
- **Cause:** The Parquet writer of DuckDB 2.0.1 keeps one NaN in a dictionary. Loads and deletions use it too.
- **Fix:** A part with a negative NaN is written without dictionaries. Signs that 0.4.0 changed cannot be recovered.
- **Cost:** One more read of the floating-point columns for each written part, and such parts are larger; not measured.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_rewritten_part_keeps_the_sign_of_each_nan`
- **Failed attempts:** None.
