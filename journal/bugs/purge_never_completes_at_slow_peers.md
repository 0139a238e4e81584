# A purge never completes while its peers are slow

- **Found by:** the [20-minute fault run on ten cores](../long-fault-runs.md#ten-cores). Five calls in a row, of 13 to 90 s, reported one purge as pending.
- **Cause:** A purge gave its acknowledgment 5 s, the deletion of retained inputs 5 s, and each node of an escrow 10 s. A timeout sent the same scan to the next node. A repeated command is a new purge,
  with a further snapshot, so it reused none of that work. The history does not say which of the three timeouts ended each call.
- **Fix:** After 5 s, a purge stops waiting only for a peer that is silent or out of the roster. It waits up to 120 s for one that answers pings, and sends each request once.
- **Cost:** A handler that hangs on a healthy node is reported after 120 s. A paused escrow is reported sooner. A caller with a shorter timeout gets no report from a slow escrow.
- **Tests:** `test_purge_waits_for_a_slow_escrow_and_sends_each_request_once`, `test_purge_waits_for_a_slow_acknowledgment` and `test_purge_reports_a_silent_escrow_without_the_timeout_for_slow_ones`.
  The simulated admin of `test_purges_at_a_slow_escrow_stay_within_their_limit_and_finish` gave up after 10 s, and finished with a report of pending escrows. It now has the real client's timeout.
- **Rejected:** A repetition that joins the earlier deletion. Its snapshots differ, so no key identifies it.
