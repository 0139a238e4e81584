# A ledger of 0.4.0 with a corrupt index could be neither upgraded nor rebuilt

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** The start and `node backup` failed.
- **Cause:** Schema 4 has no checksum over the indexed columns, so a rebuild could not tell a corrupt index from a corrupt column.
- **Fix:** The [repair](corrupt_index_prevents_start.md) also applies if exactly one index differs in a column that a checksum,
  the locator or another index confirms. Of 310 random faults in index pages, 176 were repaired, 55 were harmless, and 79 were
  refused. After damage that may be in the table, a backup keeps each record whose `topic` and `subject` the indexes confirm.
- **Cost:** As for that repair.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_schema_4_ledger_with_a_corrupt_index_is_rebuilt`, and
  `test_schema_4_ledger_with_a_corrupt_indexed_column_is_rebuilt`
- **Failed attempts:** None.
