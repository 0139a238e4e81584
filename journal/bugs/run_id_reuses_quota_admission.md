# A reused run id kept an earlier admission

- **Found by:** a model-run review of the quota reservations.
- **Symptom:** In the simulator, a modified requester proposed a new contract, slot or child with the id of an admitted run. It got that run's higher byte limit, and counted as no proposal.
- **Cause:** Admissions and byte sums are keyed by the run id, which the requester chooses, and nothing tied an id to one run.
- **Fix:** Under a quota, an approver decides the contract and slot of each run id before it pins, and refuses any other.
- **Cost:** One decision and one record per run and approver that has a quota for the requester. A requester that has lost a run in a restore needs a new idempotency key there.
  The id of a run that 0.6.0 admitted, or that was reviewed before the quota, can serve one more run.
- **Test:** `tests/simulation/alliance/test_reused_run_ids.py`
- **Rejected:** A new admission for each contract and slot. The reservations also exempt a run's own bytes by its id, so the second run would still finish past the limit.
