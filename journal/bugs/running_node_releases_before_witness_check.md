# After a rollback of two disks, the third node released rows under an acknowledged revocation

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The node that had kept running released rows before the hold began. In one run no hold began at all.
- **Cause:** That node learned of the cold start late, and had already passed its check when the rolled-back nodes voted. It could also send a new witness, before or after the rollback, whose record survived on its own disk. Peers returned only the latest witness, so no hold began.
- **Fix:** A node has the cold-start record before it gets those votes. It looks for that record before and after the append of each permit and release, and before it sends a witness. A release is also guarded by the next hold. A peer returns up to 256 recent witnesses, and the loss of any starts a hold.
- **Cost:** Local lookups in each permit and release. Not measured.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_running_node_waits_for_witnesses_after_rollback_of_its_peers`
- **Failed attempts:** Asking a peer before sending it a witness was not enough. On running nodes, a witness from before the rollback still hid the loss in four of four runs.
