# A hedged run saved its step twice

- **Found by:** model-run tests of saved steps, under load and with a paused escrow node.
- **Symptom:** `holdings` listed two copies, and both used the quota.
- **Cause:** Each attempt appended a record with a random step id.
- **Fix:** The id depends on the run and the step, and the attempts decide its record as a write-once key. The sweep deletes the
  pieces of the other attempt.
- **Cost:** A saving run takes one more ledger round; not measured. If the chosen copy is lost, that run saves no other.
- **Test:** `tests/simulation/alliance/test_escrow_limits.py::test_hedged_run_saves_its_step_once`
- **Failed attempts:** None. A plain append under that id was rejected by reasoning: the older record of a paused node, whose
  pieces may be swept, would replace the intact one.
