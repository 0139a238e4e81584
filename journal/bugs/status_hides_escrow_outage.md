# In a backlog, statuses named the queue instead of the escrow's outage

- **Found by:** a model-run test of the control plane's limits.
- **Symptom:** 80 of 100 runs for an escrow that was down read `queue`. A run for a paused escrow read `inputs`.
- **Cause:** Each retry asked the approvers again, which dropped the escrow's reason. Nothing watched the last node that a run had called.
- **Fix:** The runs of a node share which escrows have an outage, so the reason also ends for all of them at the escrow's first answer. Between attempts, a status keeps
  the last attempt's other reasons.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_escrow_outages.py`
