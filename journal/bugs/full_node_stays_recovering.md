# A restarted node with a full disk stayed `recovering`

- **Found by:** a model-run test of the fix that copies no part to a disk with less than 64 MiB free.
- **Symptom:** After small appends and a restart, the node was not ready within 15 s, which blocks a rolling restart. Release 0.6.0 took 1 s.
- **Cause:** Readiness waited for a local copy of each part, which the node refuses to store.
- **Fix:** On a full disk, a missing file does not delay readiness if a majority of the nodes verifies its copy. That is the durability of an acknowledged write.
- **Rejected:** Skipping every file that does not fit. Operators replace the next machine once a node is ready, which could remove the last copy.
- **Cost:** One request per missing file and peer. With one of three nodes down, the full node stays `recovering`, and small writes time out.
- **Test:** `test_full_node_finishes_restoring_only_if_a_majority_has_its_missing_parts` in `tests/simulation/tables/test_disk_reserve.py`
