# One degraded owner node delayed every analysis with part ranges

- **Found by:** a model-run test of stages and partial faults, before any release had the bug.
- **Symptom:** With one node's link at 10 Mbit/s, an analysis of 0.5 s took 12 to 17 s. With its scanners at 5% speed, one of 0.8 s took 5 s.
- **Cause:** The second request for a lagging range had been removed. Offloading, its replacement, moves only tasks that wait for a scanner.
- **Fix:** The range is requested again if it is far slower than the others and its node [rules out load](../lagging-part-ranges.md).
- **Cost:** Calls to a node whose range lags, at intervals of a tenth of the range's age, and at least 0.1 s. None without a lag.
- **Test:** `tests/unit/escrow/test_range_lag.py`
- **Failed attempts:** None.
