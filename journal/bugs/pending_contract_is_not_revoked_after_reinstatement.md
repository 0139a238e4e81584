# After a reinstatement, a contract that was revoked while pending reads `pending` or `withdrawn`

- **Found by:** a model-run test of request outcomes.
- **Symptom:** Its state changes from `revoked` to one of those. No approval is revived, and no data flows.
- **Cause:** An undecided contract has no scope generations, so its state follows the current ones.
- **Fix:** Open.
- **Test:** `tests/integration/api/test_request_outcomes.py::test_pending_contract_stays_revoked_after_a_reinstatement`
- **Failed attempts:** Storing the generations in the review was designed, not built. If only the state used them, a `revoked`
  contract could still be approved. If approvals did too, `reinstate` would no longer allow a pending contract's approval, which
  the officer guide promises and `test_reinstatement_revives_no_endorsement` requires.
