# A purge keeps an unused upload that has a further column (open)

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The upload stays until retention, and can still be loaded.
- **Cause:** `PartStore.is_purged` covers only uploads whose columns the table has had.
- **Fix:** None yet.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_purge_covers_an_unused_upload_with_a_further_column` (expected
  failure)
- **Failed attempts:** None. Rejected: covering wider uploads would fail a concurrent load of another table, since an upload names
  no table.
