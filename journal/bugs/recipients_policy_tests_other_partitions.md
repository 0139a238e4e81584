# A recipient's policy tested other recipients' partitions

- **Found by:** a model-run test of the fix for [the requester's conditions](attached_condition_tests_other_partitions.md).
- **Symptom:** A recipient that was also an approver set a postcondition in its policy, and saw from each run whether it held for another bank's partition.
  Separately, a run whose requester had the strictest output condition was refused, although `explain` expected its approval.
- **Cause:** A policy's conditions join a run in the permits, after every owner has approved. Only the requester's were checked, and only at the escrow.
- **Fix:** The requester, and each approver that receives a partition, is an observer if another member owns an input. The drafting node previews the approvers' conditions, and
  copies into the contract those of an observer that no other approver has. No rule of an owner that lacks them approves the contract, and its officer is told why. `explain` drafts
  the same contract. The escrow refuses what an observer adds later, whatever the rows, and an observer's lowered row limit is compared with the checked limit.
- **Cost:** The submission of such a contract makes one more round of requests, of at most 3 s, and is drafted twice if a condition is copied. Banks with equal conditions need no review.
  If one recipient has the strictest, the other owners review each contract. If it tightens its policy or its officer adds a condition, the run is refused and must be submitted again, and a standing contract too.
  So is a run whose conditions could not be previewed: the observer was silent or runs 0.6.0, or the requester's own officer had to approve first. The refusal quotes the conditions to repeat.
- **Test:** `tests/integration/consent/test_condition_warnings.py`, `tests/simulation/alliance/test_condition_warnings.py`
- **Rejected:** A review at the observer: its officer is the one who probes. A second review at the owners after the permits: a decision is final.
  Delivering the observer's partition whenever only its own conditions fail elsewhere: the run would read `ready` while its other partitions are refused.
- **Remains:** See [the limit](../limits/approver-conditions.md).
