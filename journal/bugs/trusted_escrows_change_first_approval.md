# A change of the trusted escrows dropped or revived the first of two approvals

- **Found by:** a model-run test of request histories.
- **Symptom:** Trusting an escrow that was once revoked discarded the approval and its conditions. Distrusting a revoked escrow
  made the revoked approval count again. Both delivered rows.
- **Cause:** An endorsement stored only reinstated scopes, and was compared with the scopes of the current policy.
- **Fix:** It stores all its scopes, and counts unless one of them, or one that a policy has added since, was revoked. If that
  scope was added or dropped, its conditions still apply.
- **Cost:** Larger endorsement records. The first officer approves again if a policy adds an escrow that was ever revoked.
- **Test:** `tests/simulation/alliance/test_endorsement_scopes.py`
- **Failed attempts:** Ignoring the added scopes. A model-run test of the fix found that a later revocation and reinstatement of
  one then revived the approval.
