# A file that was overwritten during its load gave rows of both versions

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A table had 168,198 rows of the old file and 431,802 of the new one.
- **Cause:** Only row counts were compared.
- **Fix:** The inode, size and change times of a CSV or Parquet file must be equal before and after it is read.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_file_that_changes_during_its_load_is_refused`
- **Failed attempts:** None.
