# Tests that count releases failed on an overloaded machine

- **Found by:** model-run repetitions of the tests at a load average above 500 on 32 cores.
- **Symptom:** A trace logged 96 key sets instead of 48. `test_shared_cells.py` failed in 2 of 20 runs: one job had
  several receivers, and one run sent three times its bytes. All results were right. With random node pauses of 1.5 s,
  1 of 12 cases of `test_reuse.py` recomputed a step that it expected to reuse.
- **Cause:** A node that answers a ping late is suspected, and a hedge repeats its attempt or stream, as designed.
  These tests assume one attempt. A repeated upload could also pass for a part in the fixture of `test_shared_cells.py`.
- **Fix:** Five test modules without node faults start their nodes under `suppress_false_suspicions`. Their assertions
  are unchanged. Fault tests keep the real failure detector. The fixture requires exactly twelve new files.
- **Cost:** These modules no longer notice a detector that suspects too early; `tests/unit/transport/test_liveness.py`
  does. A stream that stalls for 2 s, or a stripe that lags by 1 s, is still hedged.
- **Test:** `test_approval.py`, `test_join_keys.py`, `test_reductions.py`, `test_reuse.py` and `test_shared_cells.py` in
  `tests/integration/consent`
- **Failed attempts:** None. Counting only one attempt's releases was rejected, because it would hide a needless repetition.
- **Later:** [Load no longer causes these hedges](../load-is-not-a-fault.md), so `suppress_false_suspicions` was removed.
