# An approved run that waited for a removed escrow read `pending_approval`

- **Found by:** a model-run test of [roster waits](missing_escrow_or_approver_refuses_run.md).
- **Symptom:** Every approver had approved, and the wait reason was the escrow's `roster`.
- **Cause:** The state changed only at the first call to an escrow node.
- **Fix:** It reads `running`, as it does while its escrow is down. It still does not count as an executing run for admission.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_run_waits_while_the_roster_of_the_requester_lacks_the_escrow`
- **Failed attempts:** None.
