# A second admin who repeated a load with its key loaded it twice

- **Found by:** a model-run test of table changes.
- **Symptom:** The table had every row twice.
- **Cause:** The change id included the user's name.
- **Fix:** A key belongs to its table. Keys that earlier releases stored are looked up under each admin who has loaded
  that table.
- **Cost:** A node reads the catalog versions of earlier releases once after each start; not measured.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_key_is_shared_by_admins_and_independent_of_the_encoding`
- **Failed attempts:** None.
