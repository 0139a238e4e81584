# A result that could not be fetched read `ready`

- **Found by:** a model-run test of earlier leads.
- **Symptom:** A revoked result read `ready` while its owner was silent, as did one above a lowered `max_result_rows`. A schedule read `active` likewise.
- **Cause:** The poll dropped the members that did not answer, and the gateway does not know the row count.
- **Fix:** A ready run's `waiting_for` names each silent approver or escrow, as does a schedule's `message`. If a limit is lower than the result was checked against, the
  gateway asks the escrow, which asks the approvers for their limits and answers only for a recipient. Otherwise `waiting_for` names that approver.
- **Cost:** Two more round trips, only after a lowered limit. An escrow can ask an approver for that limit.
- **Test:** `tests/integration/api/test_uncertain_statuses.py`
- **Rejected:** A limit in the gateway's request, or the row count in the run's outcome, since a requester that is no recipient would learn the count. A delivery
  without rows, since each status would add to the audit trail. A new state, which a 0.6.0 client cannot decode.
