# After an outage, other banks' retries kept an escrow down

- **Found by:** a model-run test of the control plane's limits. That purges had no limit was a known issue.
- **Symptom:** With 30 banks, 12,000 stored results and one revocation per bank during an outage of 200 s, the escrow's nodes each used a core
  for as long as they were watched, grew to 650 MiB, and delivered nothing.
- **Cause:** Every node of each revoking bank asked for a listing of all results. Listings were neither limited nor shared, outlived their 10 s timeout,
  and were repeated without end. Each revocation, policy change and purge also had its own retry loop.
- **Fix:** [Limits per request type, shared scans, and one retry loop per member](../background-calls.md). Deletions for an escrow that leaves the roster end,
  and the reconciliation covers its return.
- **Cost:** After a long outage, deletions resume within 30 s instead of 1 s.
- **Test:** `tests/simulation/alliance/test_slow_escrow.py`, and `tests/unit/transport/test_concurrency_limits.py`, which fails for a request type that has neither a limit nor a stated exemption.
- **Failed attempts:** None was built. The decision's entry lists the rejected designs.
