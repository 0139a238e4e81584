# A rollback lost a witnessed revocation without a hold, if a lagging node had the latest witness

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Two of three disks were rolled back, and the revoked contract delivered rows.
- **Cause:** The record of the latest witness was taken as proof of all earlier records, but a replica can have gaps.
- **Fix:** A peer returns up to 256 recent witnesses, and the loss of any starts a hold.
- **Cost:** A larger reply after a cold start.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_running_node_waits_for_witnesses_after_rollback_of_its_peers[earlier_witness]`
- **Failed attempts:** None.
