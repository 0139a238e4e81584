# A submission that lost its idempotency key stayed listed if its node then failed

- **Found by:** a model-run simulation of delayed requests.
- **Symptom:** `contracts` listed its contract as pending.
- **Cause:** Only the node that drafted the contract marked it as discarded.
- **Fix:** The contract's record names the proposed run id. Lists and `start` also skip a contract if that run has another one. A
  submission that loses to a refusal, not to a run, still depends on its node.
- **Cost:** One index entry per submission, and one more key per contract in a list's ledger read; not measured.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_losing_submission_leaves_no_contract_although_its_node_fails`
- **Failed attempts:** None.
