# One full escrow node and a rolling restart refused a run

- **Found by:** a model-run test of the fixes for full disks.
- **Symptom:** With one of three nodes at 900 MiB free and another restarting, a run was refused with "no escrow node has
  enough free disk space". No release had this bug.
- **Cause:** A failed replication counted as a full disk if any node was full, so the healthy nodes were marked as full in
  turn.
- **Fix:** It does so only if the full nodes alone leave no majority. Otherwise the attempt is repeated.
- **Cost:** None known; not measured.
- **Test:** `tests/simulation/tables/test_disk_reserve.py::test_one_full_node_and_one_that_is_down_are_no_lack_of_space`
- **Failed attempts:** None.
