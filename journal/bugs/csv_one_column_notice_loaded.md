# A notice below a file of one column was loaded as a row

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `(2 rows affected)` became an entry of a watchlist.
- **Cause:** The footer check was off for one column, where every line has the right field count.
- **Fix:** A SQL client's row count is skipped with a warning. Other prose below the last empty line asks for
  `skip_footer_lines`, since the empty line may be a NULL.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_row_count_below_one_column_is_skipped`,
  `tests/unit/loading/test_complete_rows.py::test_sentence_below_one_column_needs_an_option`
- **Failed attempts:** None.
