# Adding a quota refused runs that the owner had approved

- **Found by:** a model-run test of request histories.
- **Symptom:** 8 approved runs waited for another bank's officer. After the owner's first quota, 5 were refused under `max_proposals_per_hour`, and all 8 under `max_released_bytes_per_day`.
- **Cause:** drivers ask approvers again, and only a local `quota/` record or review showed that a run was not new. A stream was also checked against the current byte limit, whenever its run was admitted.
- **Fix:** a pinned run is not new, and a majority is read before a refusal. The `quota/` record holds the byte limit of the admission, and a stream gets the higher of that and the current one.
  A run without that record arrived when no quota matched, and has no byte limit.
- **Cost:** under a quota, one more ledger read for each refusal, and for each later run of a decided contract. Runs that were admitted before a lower byte limit can exceed it; a revocation stops them.
  A modified requester could reuse the id of such a run. Records of release 0.6.0 have no limit, so their runs get the current one.
- **Test:** `test_added_quota_refuses_no_approved_run` in `tests/simulation/alliance/test_quota_waits.py`.
