# An escrow that crashed kept a result that it had stored after its revocation

- **Found by:** a model-run review of follow-up work that is remembered only in memory.
- **Symptom:** In the simulator, the result stayed stored after the restart.
- **Cause:** A [late object](paused_escrow_node_stores_revoked_result.md) was deleted 5 s after its record arrived, by a task that a crash ended.
- **Fix:** Each start checks the stored objects against the recorded withdrawals, in pages.
- **Cost:** One lookup per stored object and origin at each start, in the background. Not timed.
- **Test:** `test_reconciliation.py::test_objects_that_are_stored_after_their_deletion_are_deleted`
- **Failed attempts:** None.
