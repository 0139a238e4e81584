# Slow approvals put punctual windows into the backlog

- **Found by:** the fault run with 200 schedules on busy cores, once its checker gave windows a deadline. One of 2,110 delivered windows that nothing excused took 80 s.
- **Symptom:** A dozen windows of one node had their approvals after 15 to 30 s, and their first permit only after 70 to 90 s.
- **Cause:** A window asks its parties whether they are ready before it takes a slot of the run queue. Time without a slot counts as a wait for an outage, so after 3 s the window was a
  resumed run. Their limit falls to one slot of 5 s while permits are slow. That run's timings were lost with its ledgers; a second one, with more logging, showed the limit at 1 to 2 and a dozen windows queued.
- **Fix:** A window takes its slot first, as any new run does. It frees it when it waits for a load, an officer or an outage.
- **Cost:** The first round of approvals now counts against the limit of new runs.
- **Test:** `test_windows_with_slow_approvals_are_no_backlog`: 16 of 16 windows start within 25 s, and 5 without the fix.
- **Rejected:** A higher minimum for resumed runs, or shorter slots. Both would let a real backlog delay new runs.
