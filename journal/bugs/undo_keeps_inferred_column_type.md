# An undone append left its type on a column without values

- **Found by:** a model-run test of table changes.
- **Symptom:** A corrected file was rounded to DOUBLE, or refused.
- **Cause:** The undo kept the columns of the current snapshot.
- **Fix:** A snapshot lists the columns that an append has typed. An undo takes the type from those that have no value
  left.
- **Cost:** The undo reads those columns up to their first value. Types that earlier releases inferred stay.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_undo_takes_back_the_type_that_its_load_gave_a_column`
- **Failed attempts:** None.
