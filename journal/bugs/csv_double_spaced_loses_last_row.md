# The last row of a double-spaced CSV file was skipped as a footer

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** With CR CR LF line endings, a last row with only its first field set was missing.
- **Cause:** Any empty line above it counted as the gap before a footer.
- **Fix:** CR CR LF is one line ending, and the gap must be wider than that between the rows. A single word with all its
  delimiters is never skipped.
- **Cost:** Such a row asks for `skip_footer_lines`, as it does in a single-spaced file.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_last_row_of_a_double_spaced_file_is_not_skipped_as_a_footer`
- **Failed attempts:** None.
