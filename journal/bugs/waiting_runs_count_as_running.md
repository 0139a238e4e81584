# Runs that waited for a failed escrow blocked all others

- **Found by:** a model-run test of the control plane's limits.
- **Symptom:** With 512 runs per node waiting for an escrow that was down, their analyst could submit nothing else. A node could also run 1,024 analyses.
- **Cause:** A run counted as running from its first call on. The limit was checked only at the submission, with a second one for analysts with few runs,
  so it never applied to a backlog.
- **Fix:** A run holds one of 512 slots during a call to its escrow, and releases it while none of the called nodes answers pings. An eighth of the slots is
  reserved for analysts with fewer than 16. A run neither calls nor probes an escrow that has failed and still answers no ping: such a call held one of the
  backlog's 2 to 8 queue slots for 5 s, and a probe for 1.5 s.
- **Cost:** One analyst runs 448 analyses at once instead of 512, and the others are queued. Each attempt has two more tasks, and one that lasts over a second pings its
  escrow node. Calls to a paused escrow stay open, so after it resumes the count can exceed 512 by the calls that it had received.
- **Test:** `tests/simulation/alliance/test_escrow_outages.py`
- **Measured:** In the simulator, 60 runs resume in 6.2 s. With their first escrow paused they took 21.2 s, and now take 10.0 s.
- **Rejected:** Refusing every submission at 512, since one analyst would block all colleagues. Cancelling the call to a silent escrow, since its job may
  have received rows.
- **Changed tests:** Two tests filled the limit with runs for a paused escrow, which is this bug. They now use computations that do not end.
