# Padded quotes and UTF-16 without a byte-order mark were misread

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A quoted value after two spaces kept its quotes, and UTF-16 loaded with NUL characters. `x.CSV.GZ` was
  "not valid utf-8", and `--encoding hex` printed a traceback.
- **Cause:** DuckDB allows one space before a quote, NUL is valid UTF-8, Arrow matches suffixes by case, and `hex` is a
  codec.
- **Fix:** Those spaces are removed, a first line with NUL asks for the encoding, suffixes ignore case, and only text
  encodings are accepted.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_padding_and_trailing_delimiters_change_no_value`,
  `tests/unit/loading/test_complete_rows.py::test_wrong_encoding_is_named`,
  `tests/unit/loading/test_complete_rows.py::test_compression_suffix_ignores_case`
- **Failed attempts:** None.
