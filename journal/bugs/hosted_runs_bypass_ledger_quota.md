# An escrow stored another member's records without a quota

- **Found by:** a model-run test of limits and overload.
- **Symptom:** Runs with large parameters and 16 saved steps grew the escrow's ledger to 1.5 GB in 115 s.
- **Cause:** Only approvers charged the quota.
- **Fix:** The escrow charges a run's contract, result, step, placement and failure records to its requester. Past the quota,
  an attempt waits before any release.
- **Cost:** A requester's runs wait at an escrow node after about 1 GB of records in a day. Admitted attempts may exceed
  that.
- **Test:** `tests/simulation/alliance/test_fairness.py::test_escrow_that_approves_nothing_has_a_ledger_quota_per_requester`
- **Failed attempts:** None.
