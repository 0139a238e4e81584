# A change of the trusted escrows dropped or revived the first of two approvals

- **Found by:** a model-run test of request histories.
- **Symptom:** Trusting an escrow that was once revoked discarded the approval and its conditions. Distrusting a revoked escrow
  made the revoked approval count again. Both delivered rows.
- **Cause:** An endorsement stored only reinstated scopes, and was compared with the scopes of the current policy.
- **Fix:** It stores all its scopes, and counts unless one of them was revoked. If only a scope that the policy has dropped is
  revoked, its conditions still apply.
- **Cost:** Larger endorsement records. One from 0.4.0 names no scope, so it is still compared with the current scopes at
  generation 0.
- **Test:** `tests/simulation/alliance/test_endorsement_scopes.py::test_trusting_a_reinstated_escrow_keeps_the_first_approval`,
  `tests/simulation/alliance/test_endorsement_scopes.py::test_distrusting_a_revoked_escrow_revives_no_first_approval`
- **Failed attempts:** None.
