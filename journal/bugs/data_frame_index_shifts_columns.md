# A column got the values of an unnamed index level

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** After `pandas.concat` with keys, `account_id` was `jan` and `feb`.
- **Cause:** `__index_level_0__` was removed from the list of names, but not from the view, whose columns are
  positional.
- **Fix:** The source keeps every column, and the projection omits the level: on an append if the table lacks it, and
  for a new table if a frame has only integers in it.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_unnamed_index_level_shifts_no_column`
- **Failed attempts:** The first fix loaded the index of `set_index(drop=False)` as a second copy, which a model-run
  test of it found.
  The second missed that copy if it had a NaN.
