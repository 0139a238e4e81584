# A burst with invalid queries delayed other analysts' planning

- **Found by:** a model-run test of consent under bursts.
- **Symptom:** While one analyst submitted 80 long queries, 8 of them invalid, a colleague's `submit` took up to 3.2 and 4.1 s, against 0.5 s in 0.6.0.
- **Cause:** The calls of an aborted [batch](../submission-bursts.md) wait singly in the quick lane. Those waiters counted as a backlog for every requester,
  so the colleague's first call joined the next batch, which is served in order.
- **Fix:** Only a requester's own calls count. The slowest `submit` took 0.35 s, and 0.14 s without invalid queries. While a test suite shared the four cores, it took 1.5 and 0.39 s.
- **Cost:** Requesters with one or two calls each are no longer batched, as in 0.6.0 (not timed).
- **Test:** `test_first_call_is_not_batched_behind_other_requesters` in `tests/integration/engine/test_planner_batches.py`
