# After a rollback of two disks, the third node released rows under an acknowledged revocation

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The node that had kept running released rows before the hold began. In one run no hold began at all.
- **Cause:** That node learned of the cold start late, and had already passed its check when the rolled-back nodes voted. It could also send a new witness, which replaced the peer's only evidence. The simulator reproduces the missing hold that way; the logs of the original run were not available.
- **Fix:** A node has the cold-start record before it gets those votes. It looks for that record before and after the append of each permit and release, and before it sends a witness. A release is also guarded by the next hold.
- **Cost:** Local lookups in each permit and release. Not measured.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_running_node_waits_for_witnesses_after_rollback_of_its_peers`
- **Failed attempts:** None.
