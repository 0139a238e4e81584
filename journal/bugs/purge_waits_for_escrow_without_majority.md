# A purge takes 2 minutes to name an escrow without a majority

- **Found by:** a model-run test of overload. With two of an escrow's three nodes paused, a purge reported it after 121 s. 0.6.0 took 11 to 12 s. The report was right.
- **Cause:** The [fix for slow peers](purge_never_completes_at_slow_peers.md) ended the wait only once all of a member's nodes were silent. The third node answered pings, but could not serve the request.
- **Fix:** The wait ends once the nodes that are not silent are no majority. The same run takes 6.2 s, like the one with three paused nodes. The waits for the acknowledgment and for the erasure share this check.
- **Cost:** If one of three nodes is down, a brief silence of a second one reports the escrow as pending. The nodes still finish the purge in the background.
- **Tests:** `test_purge_reports_a_silent_escrow_without_the_timeout_for_slow_ones` with one live node, and `test_purge_waits_for_a_slow_escrow_with_a_silent_minority`.
