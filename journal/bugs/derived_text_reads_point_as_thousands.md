# A derived `sign || amount` was 1,000 times too large

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With `--decimal-separator ,` and a declared number type, `-` and `1,234` gave -1234.
- **Cause:** DuckDB printed the number as `-1.234`, which was parsed with the file's separator. A printed date had the
  same defect under `%Y-%d-%m`.
- **Fix:** The expression's operands are bound. If a fractional number flows into the text, its point is a decimal
  point. A row in which a text operand has a thousands point too is refused, and so is the date case.
- **Cost:** One more scan for such an expression.
- **Test:** `tests/unit/loading/test_option_scope.py::test_number_in_derived_text_keeps_its_value`
- **Failed attempts:** None. Always reading derived text with a point was rejected: it misreads `sign || text_amount`.
