# `--time-zone` moved INT96 timestamps that the file marks as UTC

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** A file that pyarrow wrote with `flavor="spark"` loaded nine hours late.
- **Cause:** INT96 has no zone, and the file's Arrow schema was ignored.
- **Fix:** The column gets the type of that schema.
- **Cost:** Such a column is `TIMESTAMPTZ`, and its file is copied through Arrow.
- **Test:** `tests/unit/loading/test_exact_values.py::test_int96_instant_is_not_read_as_a_local_time`
- **Failed attempts:** None.
