# A ledger of 0.4.0 with a corrupt index can be neither upgraded nor rebuilt (open)

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** The start and `node backup` fail. A member with one node must stay on 0.4.0 or restore an earlier backup.
- **Cause:** Schema 4 has no checksum over the indexed columns, so a rebuild cannot tell a corrupt index from a corrupt column.
- **Fix:** None yet.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_schema_4_ledger_with_a_corrupt_index_is_rebuilt` (expected failure)
- **Failed attempts:** None, for lack of time. A rebuild could keep each row whose columns another index confirms.
