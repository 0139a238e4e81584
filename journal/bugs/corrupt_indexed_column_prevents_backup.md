# One corrupt bit in an index or an indexed column prevented a node's start and its backup

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** Both failed. A member with one node could only restore an older backup, although its other rows were intact.
- **Cause:** `verify_database` raises on any result of SQLite's integrity check, also for a backup's copy.
- **Fix:** Backup and restore rebuild their copy from the rows with a valid checksum, recompute each `locator`, and name
  `ledger.db` as incomplete. The migration to schema 5 first runs the integrity check, so that no new checksum covers a corrupt
  indexed column. The start still fails, unless [only an index](corrupt_index_prevents_start.md) is corrupt.
- **Cost:** One more integrity check at the upgrade. A rebuild needs space for up to three more copies of the ledger.
- **Test:** `tests/unit/ledger/test_rebuilding.py`, and
  `tests/unit/node/test_backup.py::test_backup_keeps_the_other_records_if_an_indexed_column_is_corrupt`. Of 200 flipped bits,
  a third of them in page headers, 153 lost no record, 32 lost one and reported it, and 15 prevented the rebuild.
- **Failed attempts:** None. Rejected: `REINDEX`, which must traverse the corrupt pages; and a rebuild at the start, since
  the index may be the only evidence of a lost row, and the replica would vote without it.
