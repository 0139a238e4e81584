# Open: a submission that loses to a refusal stays listed if its node fails

- **Found by:** a model-run review of the fix for [losing submissions](losing_submission_of_failed_node_stays_listed.md).
- **Symptom:** One node refuses a request, another drafts a contract for its copy and fails. `contracts` lists it as pending.
- **Cause:** Lists skip a contract that its node has discarded, or whose run has another contract. A refusal names no contract.
- **Fix:** None.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_submission_that_loses_to_a_refusal_leaves_no_contract`, an
  expected failure if the node fails
- **Failed attempts:** Rejected without building it: skipping each contract whose run id was refused. A later request with the same
  idempotency key proposes its contract under that id first, and then runs it under the next.
