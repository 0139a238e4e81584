# A run ended as `rejected` if the requester removed an approver whose approval was in flight

- **Found by:** a model-run test of roster changes under load.
- **Symptom:** The refusal named the member that had approved, and was final although that member was added again.
- **Cause:** The driver checked the roster only before its request, and took the unknown signer for a rejection.
- **Fix:** It checks again before it verifies the reply, and waits.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_run_waits_if_an_approver_is_removed_while_its_approval_is_in_flight`
- **Failed attempts:** None.
