# Exact decimals in database notation were refused

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `0E-8`, `3.8e-07`, `-00012.50` and `1.000.000.000` were refused. Undeclared, one `0E-8` made the column
  `DOUBLE`, and rounded 1234567890.12345678.
- **Cause:** Exactness was a pattern without exponents, and the pattern for leading zeros had no sign.
- **Fix:** A cast is exact if it keeps the significant digits. An inferred `DOUBLE` must print as the text. A positive
  exponent stays refused, since spreadsheets write it for rounded ids.
- **Cost:** Pattern matches for each value of a column with exponents; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_is_converted_exactly`,
  `tests/unit/loading/test_exact_values.py::test_inferred_double_rounds_no_decimal`
- **Failed attempts:** The first fix inferred a number for an IP address among zeros, which a model-run test of it
  found.
