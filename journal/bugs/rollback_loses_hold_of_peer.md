# A requester that had lost an owner's hold drafted void contracts while that owner was down

- **Found by:** a model-run review of the code, then reproduced in the simulator.
- **Symptom:** The contract named no hold of the owner, which refuses such a contract as `revoked`.
- **Cause:** A hold is announced once per member. After the requester's rollback, only the owner's catalog had the nonce.
- **Fix:** A node that asks a peer for its witnesses, as after each cold start, also fetches that peer's hold. The other nodes
  read it from the ledger. **Still open** if the owner is down from the rollback until the submission.
- **Cost:** One more call per peer after a cold start; not measured.
- **Test:** `tests/simulation/alliance/test_after_restore.py::test_restored_requester_names_the_hold_of_an_owner_that_is_down`,
  `tests/simulation/alliance/test_after_restore.py::test_restored_requester_names_the_hold_of_an_owner_that_is_down_since_the_restore`
- **Failed attempts:** Two designs for the open case were rejected without being built. A submission that waits for the owner
  would time out also for owners that never had a hold. A third member's report of a hold is unsigned, so it could void others'
  contracts.
