# A cancelled run stayed pending at an owner

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** After the driver's node had failed, the review stayed until the contract expired.
- **Cause:** Only a node with an active driver withdrew reviews, once.
- **Fix:** The node that records the refusal notifies every approver that may be waiting. Each approver also asks the
  requesters about its open reviews every two minutes.
- **Cost:** One request per node and requester with open reviews in each sweep.
- **Test:** `tests/simulation/alliance/test_withdrawals.py::test_review_is_withdrawn_after_the_drivers_node_fails`
- **Failed attempts:** None.
