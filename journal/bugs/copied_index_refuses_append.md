# An index that copied a column refused an append

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** After `set_index(drop=False)`, a missing value or a converted dtype added `__index_level_0__`. No release
  had this bug.
- **Cause:** The comparison as text distinguished `None` from `nan`, and kept some dtypes.
- **Fix:** Missing values must have the same positions, and the others must be equal as objects or as text.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/unit/loading/test_false_refusals.py::test_copied_index_is_omitted_despite_missing_values_and_conversions`
- **Failed attempts:** Comparing only objects, and then only text (index_with_column_name_is_dropped.md).
