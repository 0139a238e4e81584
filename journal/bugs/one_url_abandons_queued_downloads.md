# A client with one URL abandoned its queued downloads

- **Found by:** a measurement of concurrent downloads on a slow link. 0.6.0 has the same timeout.
- **Symptom:** 24 downloads of 3 MB, from an escrow whose nodes send 10 Mbit/s, logged 470 deliveries in 79 s with three nodes per member, and 686 in 129 s with one.
- **Cause:** One URL may be a load balancer, so the client abandons a download after 5 s without bytes. That included the wait for its other downloads' chunks. The gateway then resets
  the connection that its fetches share, and they all start new deliveries.
- **Fix:** The download keeps waiting while another one of that client has received bytes within 5 s, and the member's health check names no silent node. Both cases now log 24 deliveries in 62 s,
  and 80 downloads log 80. Each figure is one run.
- **Cost:** Beside other downloads, a connection that only the load balancer has lost is noticed after up to 120 s instead of 5 s. An unanswered health check adds 1.25 s.
  With four downloads through HAProxy, those at a paused node resumed after 5.1 s, as before.
- **Remains:** [Downloads of separate clients](../load-sites.md#open), and gateways of 0.6.0, which refuse that health check.
- **Test:** `tests/unit/api/test_queued_downloads.py`
- **Rejected:** The health check alone: a single download would notice a lost connection late. Lease renewals as a sign of life: a download has no lease before its first chunk.
