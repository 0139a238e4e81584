# A Parquet map with a repeated key was loaded, and could not be read

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** Runs that read the column failed.
- **Cause:** DuckDB's Parquet reader does not check keys.
- **Fix:** The node checks every map of an uploaded part.
- **Cost:** One more scan of each column with a map.
- **Test:** `tests/integration/loading/test_upkeep.py::test_parquet_map_with_a_repeated_key_is_refused`
- **Failed attempts:** None.
