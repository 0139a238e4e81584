# `revoke --retention` of a dropped table failed as an unknown scope

- **Found by:** a model-run test of request histories.
- **Symptom:** The command revoked nothing, although an escrow held the table's cells.
- **Cause:** Only a loaded table made that scope known.
- **Fix:** So does an approval that reads the table, for as long as an escrow may keep its cells.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_retention_of_a_dropped_table_is_a_known_scope`
- **Failed attempts:** None.
