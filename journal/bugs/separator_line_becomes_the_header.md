# Excel's `sep=,` line became the header of a list of one column

- **Found by:** a model-run test that saved a list of accounts in 21 ways.
- **Symptom:** The column was named `sep`, and `account` was its first row. A Markdown fence gave the column `csv`.
- **Cause:** A title is recognized by the wider lines below it, and a file of one column has none.
- **Fix:** A first line `sep=X` is skipped, and a file that starts with a fence is refused as Markdown.
- **Cost:** None.
- **Test:** `tests/unit/loading/test_source_equivalence.py::test_line_above_a_single_column_is_not_its_header`
- **Failed attempts:** None.
