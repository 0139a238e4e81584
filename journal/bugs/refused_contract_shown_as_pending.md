# A contract that a revoked rule had refused read `pending`

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** No run waited for it, and the pending list lacked it.
- **Cause:** That refusal leaves neither a decision nor a review.
- **Fix:** The run's withdrawal is stored without a review too, and the state is `withdrawn`.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_withdrawals.py::test_contract_that_a_revoked_rule_refuses_is_withdrawn`
- **Failed attempts:** None.
