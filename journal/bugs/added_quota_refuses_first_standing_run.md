# A new quota refused the first run of an approved standing contract

- **Found by:** a model-run test of the fix of [added quotas](added_quota_refuses_approved_runs.md).
- **Symptom:** 3 contracts with `run_parameters` waited only for another bank's officer. After the owner's first quota, 2 were `quota_exceeded`.
- **Cause:** the approval of a standing contract pins nothing, and without a quota records no admission. So its run counted as new when its child contract arrived.
- **Fix:** a run is not new if it has a review of the standing contract, or if it has slot 0 and the contract was first decided under a policy without a quota for its requester.
- **Rejected:** exempting slot 0 under any policy. A schedule that waits for a quota has a decision already, so its first window would skip that quota.
- **Cost:** under a quota, the first run of a standing contract reads one decision and one policy.
- **Test:** `test_added_quota_exempts_only_the_first_run_of_an_approved_standing_contract` in `tests/simulation/alliance/test_quota_waits.py`.
