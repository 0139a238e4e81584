# An evenly spaced pandas index was not loaded

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `set_index("transaction_id")` with the ids 1001 to 1003 gave a table without that column.
- **Cause:** Arrow stores a `RangeIndex` only as metadata.
- **Fix:** A frame with a named index is exported with `preserve_index`. For a Parquet file, the column is built from
  the metadata, as pandas does.
- **Cost:** Such a Parquet file is copied through Arrow; not measured.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_evenly_spaced_named_index_is_a_column`
- **Failed attempts:** None. A file that another program has sorted while it kept pandas' metadata gets the ids that
  pandas would give it, which nothing in the file contradicts.
