# A CSV frame lost its last row without a message

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** After `Alice,100`, `Bob,200` and an empty line, the row `Nordic Trade Ltd,` was missing from an upload.
- **Cause:** A load skips such a line as a footer, with a warning. An upload has no channel for warnings.
- **Fix:** A frame is refused, from every interface, if a skipped line has a delimiter and so may be a row.
- **Cost:** A notice that a spreadsheet padded with delimiters must be deleted first. A line without a delimiter cannot be a row of several
  columns, and is still skipped.
- **Test:** `tests/unit/loading/test_frame_rules.py`
- **Failed attempts:** None. Refusing every title and footer was rejected, since the client attached such files correctly in 0.6.0.
