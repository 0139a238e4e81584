# A client with one URL abandons its queued downloads

- **Found by:** a measurement of concurrent downloads on a slow link. 0.6.0 has the same timeout.
- **Symptom:** 24 downloads of 3 MB, from an escrow whose nodes send 10 Mbit/s, logged 470 deliveries in 79 s with three nodes per member, and 686 in 129 s with one.
- **Cause:** One URL may be a load balancer, so the client abandons a download after 5 s without bytes. That includes the wait for its other downloads' chunks. The gateway then resets
  the connection that its fetches share, and they all start new deliveries.
- **Attempt:** The download kept waiting, for up to 120 s, while another one of that client had received bytes within 5 s, and the member's health check named no silent node. Both cases then logged 24 deliveries in 62 s,
  and 80 downloads logged 80. Each figure is one run. With four downloads through HAProxy, those at a paused node resumed after 5.1 s, as before. An unanswered health check added 1.25 s.
- **Undone:** It [broke failover](stalled_download_stays_at_gateway.md), which is worse than repeated deliveries. The wrong guess was that only a connection lost by the load balancer would wait.
  A gateway that cannot reach another member passes the health check too, and short downloads through other gateways count as progress. The table has the measurements.
- **Open:** [The known issue](../load-sites.md#open), with the expected failure `test_download_resets.py::test_abandoned_fetch_repeats_no_other_delivery`.
- **Rejected:** The health check alone: a single download would notice a lost connection late. Lease renewals as a sign of life: a download has no lease before its first chunk.
- **Not tried:** Counting only downloads that were requested before the wait began. A long one through another gateway would still keep a stalled one waiting.

Three banks of three nodes, with HAProxy and its health checks in front of the requester's. Six threads of one client repeat a download of 40 kB, which takes at most 0.3 s without a fault.

| Fault at one gateway | With the attempt | Without it |
|---|---|---|
| No path to the escrow, `fetch_result(60)` | 2 timeouts; others took 34 and 52 s. With two threads, delays of up to 18 s | No failure, at most 10.1 s, also in 0.6.0 |
| The same, `fetch_result(30)` | 3 timeouts | As above |
| No path to the owner, `fetch_result(30)` | 2 timeouts | As above |
| No path from HAProxy, `fetch_result(30)` | 1 timeout with round robin, 5 with `balance first` | As above |
| No path to any other member | Left after 10.6 s | 10.1 s |
| A revocation's acknowledgment, with larger downloads and no path to the owner that is the escrow, while the client polls another result | 14.3, 15.0, 14.7 and over 12 s. Without the polling, 6.1 s | 4.1, 6.3, 4.1 and 4.2 s. In 0.6.0, 4.0 s |
| A revocation's acknowledgment during 18 downloads, with the gateway paused | 1.2 to 7.5 s | 4.2 to 17.7 s |
