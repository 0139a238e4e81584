# One corrupt bit in an index or an indexed column prevents a node's start and its backup (open)

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** Both fail and name the defect. A member with one node can only restore an older backup, although its other rows are intact.
- **Cause:** `verify_database` raises on any result of SQLite's integrity check.
- **Fix:** None yet.
- **Test:** `tests/unit/node/test_backup.py::test_backup_keeps_the_other_records_if_an_indexed_column_is_corrupt` (expected failure)
- **Failed attempts:** None, for lack of time. The backup could run `REINDEX` on its copy. It must first verify each `locator`,
  which no checksum covers.
