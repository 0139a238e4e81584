# A compressed file of 0 bytes declared completeness

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** An unwritten `.jsonl.gz` or `.jsonl.zst` advanced `complete_through`. A truncated `.csv.gz` raised a bare `OSError`.
- **Cause:** Arrow reads 0 bytes as an empty stream, and JSON Lines without a line counts as an empty export.
- **Fix:** Both formats open a file through `open_decompressed`, which raises `InvalidRequestError` for 0 bytes and for a codec's error.
- **Cost:** One `stat` per file.
- **Test:** `tests/unit/loading/test_truncated_files.py`
