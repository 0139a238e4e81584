# A failed upgrade of a corrupt ledger left a node that no release started

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** With one flipped bit in an index, 0.5.0 refused to start, and 0.4.0 then refused schema version 5.
- **Cause:** The integrity check ran after the new schema version was committed.
- **Fix:** It also runs before the migration from version 3 or 4.
- **Cost:** One more integrity check at the upgrade. Not measured.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_corrupt_ledger_keeps_its_schema_version`
- **Failed attempts:** None.
