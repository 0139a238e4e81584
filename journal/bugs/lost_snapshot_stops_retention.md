# A lost snapshot stopped the deletion of old table parts

- **Found by:** a model-run review of the operator's tools, and reproduced in the simulator.
- **Symptom:** After the loss of most disks, every retention pass failed while the lost snapshot was at the start of its period,
  and permanently if it had undone a replacement.
- **Cause:** Retention required each of those manifests.
- **Fix:** It skips the lost one, and reads every manifest of the period instead, since any of them may have inherited its parts.
- **Cost:** Not measured.
- **Test:** `tests/simulation/tables/test_lost_snapshots.py::test_retention_continues_despite_a_lost_snapshot`
- **Failed attempts:** None.
