# A first approval counted again after an escrow is trusted, revoked and distrusted

- **Found by:** a model-run test of the fix for [trusted escrows](trusted_escrows_change_first_approval.md).
- **Symptom:** The contract reads `revoked` in between, but the second approval then completes it. Rows go only to an escrow that
  the first officer approved.
- **Cause:** `list_endorsers` checks the scopes of the endorsement and of the current policy. That escrow is in neither.
- **Fix:** An endorsement and its key hold the first unrevoked generation of each untrusted escrow's scopes. It no longer counts
  once such a generation is revoked, if any later policy version trusted that escrow. Its conditions stay.
- **Cost:** Up to three more ledger reads per approval. The first officer also approves again if the revocation followed the
  distrust, since no record orders the two. For an endorsement of 0.4.0, every revocation and policy version counts as later.
- **Test:**
  `tests/simulation/alliance/test_endorsement_scopes.py::test_revocation_of_a_temporarily_trusted_escrow_voids_the_first_approval`
- **Failed attempts:** Checking every escrow that the contract lists. No approval then counts if an untrusted one was revoked
  earlier.
