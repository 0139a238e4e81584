# A degraded link counted as loaded once its streams had accumulated

- **Found by:** a model-run test of limits, before any release had the bug.
- **Symptom:** With one owner node's link at 10 Mbit/s, five concurrent analyses of 58 MB took up to 71 s. 0.6.0 took 1.8 to 2.4 s.
- **Cause:** `SlowStreamChecker` took over three overlapping streams for load.
- **Fix:** The node also [compares its link's total rate](../lagging-part-ranges.md#design) with that of one sibling's stream.
  In one session each on a shared machine, five analyses then took 1.7 to 3.2 s (healthy: 1.1 to 1.9), and twelve took 1.6 to 2.7 s (healthy: 1.3 to 2.4).
- **Cost:** One call to the sender worker for each check of a stream that is writing. A receiver can learn the total rate of a full link below 25 MB/s.
- **Test:** `test_degraded_link_with_many_streams_adds_less_than_two_seconds` in `tests/unit/escrow/test_range_lag.py`, and `tests/unit/owner/test_pacing.py`
- **Failed attempts:** None. A first draft ignored whether the caller's stream was writing, so another receiver's slow link could have made a wait for a scanner look like a fault.
