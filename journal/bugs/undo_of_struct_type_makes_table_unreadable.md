# After an undo, an append of another struct type made a column unreadable

- **Found by:** a model-run test of table changes. No release had this bug.
- **Symptom:** Runs that read the column were refused, and purges and later appends timed out.
- **Cause:** The undo reset the column's type, but a rewritten part still stored its NULLs as the old struct. DuckDB cannot
  cast between structs without a common field. Among 27 types that were tried in pairs, no other cast of NULL failed.
- **Fix:** A column keeps its type while a remaining part stores it with a struct.
- **Cost:** A corrected file with other fields is then refused, as in 0.4.0, and the table has to be replaced.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_undo_keeps_a_struct_type_that_a_remaining_part_stores`
- **Failed attempts:** None.
