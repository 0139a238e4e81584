# A run was refused for the storage that its own result used

- **Found by:** a model-run test of request histories.
- **Symptom:** the requester's node was killed during a job. After its restart the run was `quota_exceeded`, and its result stayed at the escrow.
- **Cause:** the escrow applied `max_stored_bytes` and `host_for` to a repeated request before it looked for the run's result.
- **Fix:** before it refuses or delays a request, the escrow joins the run's job or returns its result, which it reads from a majority.
  A run's own results do not count against it, so it is computed again if a failed node has lost the reference.
- **Cost:** one or two ledger reads per refused request. An admitted request has none.
- **Test:** `test_repeated_request_gets_the_stored_result` in `tests/simulation/alliance/test_quota_waits.py`.
