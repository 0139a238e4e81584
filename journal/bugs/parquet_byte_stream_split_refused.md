# A decimal in BYTE_STREAM_SPLIT encoding was "not a valid Parquet file"

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A valid file was refused.
- **Cause:** DuckDB does not read that encoding for fixed-length values.
- **Fix:** The client reads such a file with Arrow.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_decimal_in_byte_stream_split_encoding_loads`
- **Failed attempts:** None.
