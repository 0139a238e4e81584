# The values of `key=value` directories were changed or dropped

- **Found by:** a model-run test of tables.
- **Symptom:** `"AB  "` loaded as `AB`, `" "` as NULL, `(1)` as -1, and `1.1` and `1.10` as one value. Under `--decimal-separator ,`,
  `rate=1.500` loaded as 1500. If a file had a column of the key's name, `region=EU` loaded as that column's NULL.
- **Cause:** A directory's value was treated as a cell that a spreadsheet had written, and was skipped without a comparison.
- **Fix:** `partitions.py` looks at all values of a key. They stay text if a type would change one or make two equal, and a number
  is read without the load's options. A file's column must [agree with its directory in value](agreeing_partition_is_refused.md).
- **Cost:** An empty value (`key=`) is now the empty string, so a numeric key with one needs a declared type.
- **Test:** `tests/unit/loading/test_file_selection.py::test_partition_text_is_kept`, and the tests after it
- **Failed attempts:** None. Refusing every file that repeats its key was rejected, since Polars writes such files.
