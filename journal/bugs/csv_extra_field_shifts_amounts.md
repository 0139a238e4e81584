# A row with an unquoted delimiter loaded with shifted values

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `Invoices 17,18,250.00,` became a debit of 18.00 and a credit of 250.00.
- **Cause:** DuckDB accepts further empty fields in any single row.
- **Fix:** All rows must have the same number of fields. The header may have more or fewer, if those are empty, so
  `id,amount,` above `1,5` loads.
- **Cost:** A file in which only some rows end with a further delimiter is refused, since it cannot be told from a
  shifted one.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_single_row_with_a_further_empty_field_is_refused`,
  `tests/unit/loading/test_complete_rows.py::test_padding_and_trailing_delimiters_change_no_value`
- **Failed attempts:** None.
