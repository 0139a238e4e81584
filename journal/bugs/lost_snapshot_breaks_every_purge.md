# One lost snapshot kept every purge from deleting files

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After the loss of most disks, a purge of any table failed with "snapshot does not exist", and the files stayed.
- **Cause:** A purge reads all recent snapshots, and only the loss of a current one was handled.
- **Fix:** It skips a lost snapshot's parts, which it finds among the uploads by their columns. A lost snapshot of its own
  table counts as purged, for runs and escrows.
- **Cost:** None. See also [parts with other columns](purge_misses_part_of_lost_snapshot.md).
- **Test:** `tests/simulation/tables/test_lost_snapshots.py::test_purge_deletes_old_parts_despite_a_lost_snapshot`
- **Failed attempts:** None.
