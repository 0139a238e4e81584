# An escrow node that was paused across a revocation stored the result and the step for good

- **Found by:** a model-run test of races between requests.
- **Symptom:** Both were listed and on disk 506 s after the acknowledgment.
- **Cause:** A deletion applied only to what existed, and was repeated once.
- **Fix:** The escrow records the withdrawal of the contract. Each node deletes a later result, step or cell object that derives from it.
- **Cost:** One record per revoked contract and escrow. Such a late deletion has no receipt.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_objects_that_are_stored_after_their_deletion_are_deleted`
- **Failed attempts:** None.
