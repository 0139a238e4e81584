# A contract that waited for a quota survived a revocation and reinstatement

- **Found by:** a model-run test of request histories.
- **Symptom:** a schedule waited for an owner's `max_proposals_per_hour`. The owner revoked its requester and reinstated it between two requests of the driver. The contract then delivered 100 rows.
- **Cause:** the approver returned the wait before it recorded anything, so no record had the scope generations from the contract's arrival. Listings and reports omitted the contract for the same reason.
- **Fix:** the contract is recorded before it waits. A rule's decision is recorded without a pin, so no permit follows from it. A contract for officers gets a *deferred review*,
  which has the generations but stays out of the inbox. Its key has the prefix of reviews, so release 0.6.0 honours it too.
- **Also fixed:** later runs of a contract that omitted a revoked escrow skipped the quotas, because its assessment named a revoked scope.
- **Rejected:** an ordinary review, since schedules could then fill the inbox past `max_proposals_per_hour`. A deferred review for rules too, since each run under `max_running` would need a closure.
- **Cost:** a delayed run writes its decision and its pin in two ledger rounds instead of one. A stricter policy during the wait ends the approval, like any other, and starts no review.
- **Test:** `revoke_during_quota_wait` in `tests/simulation/alliance/test_quota_waits.py`, with the mutations `delayed_decision_not_recorded` and `deferred_review_not_recorded`.
