# A run never returned to an escrow node whose disk had been full

- **Found by:** a model-run test of limits and overload.
- **Symptom:** Two escrow nodes were full for 8 s while the third was down. The run still waited 90 s later, although a new
  run took 0.5 s.
- **Cause:** The driver excluded a full node for good, and refused the run only once every node was full.
- **Fix:** A full node is tried again after 60 s or more, within the run's limit of 50 failed attempts. Meanwhile the status
  says `disk`.
- **Cost:** Each further attempt makes the owners release their rows again.
- **Test:** `tests/simulation/alliance/test_retries.py::test_run_returns_to_full_escrow_nodes_while_another_is_down`
- **Failed attempts:** Refusing the run at one node's third failure also ended runs that only awaited another node.
