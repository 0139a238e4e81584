# CSV frames past the row limit kept the task workers busy

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** An upload of 60,000,000 rows was refused after 33 s, and four of them made a load of one row time out.
- **Cause:** The row count was checked only after the whole file had been copied, validated and typed.
- **Fix:** The reader counts a frame's records while it copies them, and stops in the first chunk past the limit. A Parquet upload's count
  is checked before its pages. The load beside four such uploads now takes 0.8 s.
- **Cost:** A frame is parsed once more. See [one reader per format](../one-reader-per-format.md).
- **Test:** `tests/unit/loading/test_frame_rules.py`
- **Failed attempts:** None. Counting lines was rejected: fields have line breaks, and spreadsheets export empty rows.
