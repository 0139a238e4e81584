# A gateway could answer one submission with `overloaded` for over a minute

- **Found by:** an earlier model-run test of bursts. Two causes were reproduced in the simulator; that burst was not repeated.
- **Symptom:** Newer submissions were admitted while one was refused again and again.
- **Cause:** Each retry joined the end of the window's queue. A node also refused every submission for as long as a peer reported
  congestion.
- **Fix:** A node remembers when it first refused a submission, and orders the queue by that time. A peer's congestion refuses a
  submission for at most 15 s.
- **Cost:** Up to 16,384 remembered times per node. Under lasting overload, the peers of a congested node admit more runs;
  throughput was not measured. A backlog that takes over a minute to serve still delays its last submission that long.
- **Test:** `tests/simulation/alliance/test_congestion.py::test_retried_submission_precedes_newer_ones`,
  `tests/simulation/alliance/test_congestion.py::test_congestion_at_a_peer_refuses_a_submission_only_briefly`
- **Failed attempts:** None.
