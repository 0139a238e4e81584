# An added column named `user` or `filename` let rows pass a filter that they fail

- **Found by:** a model-run test of table upkeep.
- **Symptom:** With retained inputs, rows outside the approved filter left the owner. The scan cache stored a filtered
  scan as the unfiltered one.
- **Cause:** Bounds were read without the table's schema unless that raised a binder error. In a part without the
  column, these names bind to a function or a virtual column.
- **Fix:** The schema is omitted only for a part whose footer has every column that is read.
- **Cost:** A worker reads the footer of each part once more; not measured.
- **Test:** `tests/integration/loading/test_column_names.py::test_added_column_is_null_in_earlier_parts`
- **Failed attempts:** None.
