# Open: a first approval counts again after an escrow is trusted, revoked and distrusted

- **Found by:** a model-run test of the fix for [trusted escrows](trusted_escrows_change_first_approval.md).
- **Symptom:** The contract reads `revoked` in between, but the second approval then completes it. Rows go only to an escrow that
  the first officer approved.
- **Cause:** `list_endorsers` checks the scopes of the endorsement and of the current policy. That escrow is in neither.
- **Fix:** None. Revoke or reject the contract itself.
- **Cost:** None.
- **Test:**
  `tests/simulation/alliance/test_endorsement_scopes.py::test_revocation_of_a_temporarily_trusted_escrow_voids_the_first_approval`,
  an expected failure
- **Failed attempts:** Checking every escrow that the contract lists. No approval then counts if an untrusted one was revoked
  earlier. A fix must store the state of those scopes in the endorsement and its key.
