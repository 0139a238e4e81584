# A purge keeps an unused upload that has a further column

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The upload stays until retention, and can still be loaded.
- **Cause:** `is_purged` covered only uploads whose columns the table had had.
- **Fix:** An upload records its table, and only that table can load it. A purge covers the uploads for its table, and every unused
  one without a name. That replaces all matching by columns, in `abandoned/` too, and a purge's commit no longer reads the history.
- **Cost:** A program that uploads over HTTP without `table` has to repeat a load that any purge overtakes.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_purge_covers_an_unused_upload_with_a_further_column`
- **Failed attempts:** None. Rejected: covering wider uploads would fail a concurrent load of another table, as long as uploads
  named no table.
