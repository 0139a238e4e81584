# A corrupt index prevents a node's start (open)

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** The start fails although every record is intact. A member with one node must back up, restore and run `end-recovery`.
- **Cause:** Only a backup or restore rebuilds the database.
- **Fix:** None yet.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_only_replica_starts_with_a_corrupt_index` (expected failure)
- **Failed attempts:** None. Rejected: an unconditional rebuild at the start, since the index may be the only evidence of a lost
  row. The start would first have to prove the table complete against the other indexes.
