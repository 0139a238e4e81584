# An option selected another column than it named

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `--rename 'Account #=account_id'` loaded the column `Account`. After a rename to an existing name,
  `--schema` took the old column.
- **Cause:** The first column with a matching normalized name won.
- **Fix:** The header's own spelling is matched before its normalized form, and a name that fits several columns is an
  error. An append refuses headers that only their order tells apart.
- **Cost:** Such an append needs `--rename`.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_option_selects_the_header_that_it_spells`,
  `tests/unit/loading/test_complete_rows.py::test_name_of_two_columns_is_refused`,
  `tests/unit/loading/test_complete_rows.py::test_append_does_not_match_similar_headers_by_position`
- **Failed attempts:** None.
