# A part that was loaded into two tables survived the purges of both

- **Found by:** a model-run check of clients' requests under faults.
- **Symptom:** Neither table had the row, but its file stayed on every node.
- **Cause:** A purge kept the parts of all other tables' snapshots, even of those that their own purges had covered.
- **Fix:** It keeps only the parts that each other table has had since its last purge.
- **Cost:** None.
- **Test:** `tests/simulation/tables/test_purge_leftovers.py::test_part_of_two_tables_is_deleted_once_both_are_purged`
- **Failed attempts:** None.
