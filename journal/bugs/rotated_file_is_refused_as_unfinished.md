# A rotated and compressed file was refused as unfinished

- **Found by:** a model-run check of the fix for [partial files](hidden_and_partial_files_are_loaded.md).
- **Symptom:** Beside `payments.csv`, logrotate's `payments.csv.1.gz` was refused. So were `a.csv.2026-01-01T10` and `b.parquet.zstd`. 0.6.0 loads them.
- **Cause:** Any letter after the format's extension counted as the random suffix of a download.
- **Fix:** `client/loading/file_listing.py` accepts a number, date or timestamp there, with a codec before or after it, and knows `zstd`, `br` and `brotli`.
- **Test:** `tests/unit/loading/test_file_selection.py::test_rotated_file_is_loaded`
