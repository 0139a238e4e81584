# `rerun` of another member's run failed with a misleading error

- **Found by:** a model-run test of the clients.
- **Symptom:** It raised `NotFoundError` for a run in the list.
- **Cause:** A member that is only a recipient never receives the contract.
- **Fix:** `rerun` says so, and names the requester. Sending the contract would disclose its SQL and parameters to a
  member that is not among its approvers.
- **Cost:** Such a run still cannot be repeated by its recipient.
- **Test:** `tests/unit/api/test_client_liveness.py::test_rerun_explains_that_a_recipient_lacks_the_contract`
- **Failed attempts:** None.
