# Any metadata key `consentry` made a Parquet upload trusted

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** A file from Arrow with that key and a half float's Bloom filter counted 0 of 500 rows.
- **Cause:** The mark was recognized by its key alone.
- **Fix:** It also needs its value, and DuckDB's name as the writer.
- **Cost:** None.
- **Test:** `tests/integration/engine/test_wrong_statistics.py::test_mark_in_a_file_of_another_writer_is_not_trusted`
- **Failed attempts:** None.
