# A run whose contract a rolled-back owner had forgotten showed no `fetch_refusal`

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** Each fetch was refused, while the status stayed `ready`.
- **Cause:** The owner skipped a contract without a decision.
- **Fix:** It reports that its hold has voided the contract.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_revocation_statuses.py::test_status_shows_the_refusal_of_a_forgotten_contract`
- **Failed attempts:** None.
