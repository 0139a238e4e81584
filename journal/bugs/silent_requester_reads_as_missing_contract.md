# `iter_runs` raised `NotFoundError` while the requester was silent

- **Found by:** a model-run test of the clients.
- **Symptom:** A member that was only a recipient got HTTP 404 for an existing contract.
- **Cause:** Its search treated a member that did not answer like one that lacks the contract.
- **Fix:** The search fails as retryable, and names the silent members. The other polls were checked: lists of runs, holdings and catalogs already name them, and the
  sweep of cancelled runs acts only on answers. `explain` showed no reused step while the escrow was silent, and its summary now says so.
  For statuses and schedules, see [unfetchable_result_reads_ready.md](unfetchable_result_reads_ready.md).
- **Cost:** While any member is down, an unknown contract id ends in a timeout instead of `NotFoundError`.
- **Test:** `tests/integration/api/test_uncertain_statuses.py`
