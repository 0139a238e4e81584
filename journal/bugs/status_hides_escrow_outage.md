# In a backlog, statuses named the queue instead of the escrow's outage

- **Found by:** a model-run test of the control plane's limits.
- **Symptom:** 80 of 100 runs for an escrow that was down read `queue`. A run for a paused escrow read `inputs`.
- **Cause:** Each retry asked the approvers again, which dropped the escrow's reason. Nothing watched the last node that a run had called.
- **Fix:** The runs of a node share which escrows have an outage, so the reason also ends for all of them at the escrow's first answer. Between attempts, a status keeps
  the last attempt's other reasons.
- **Second fix:** A model-run test of consent found that 205 of 650 runs still named a healthy owner. They had skipped the unreachable escrow without a call, which now counts as an attempt. All 650 then named the escrow.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_escrow_outages.py`
