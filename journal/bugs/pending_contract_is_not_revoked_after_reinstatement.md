# After a reinstatement, a contract that was revoked while pending reads `pending` or `withdrawn`

- **Found by:** a model-run test of request outcomes.
- **Symptom:** Its state changed from `revoked` to one of those, and it could be approved, also by a later rule.
- **Cause:** An undecided contract had no scope generations, so its state followed the current ones.
- **Fix:** The review records the generations, and every assessment of an undecided contract uses them. This only adds refusals: an approval
  still names current, unrevoked generations, so its guards are unchanged. A review of 0.5.0 counts as revoked if a reinstatement has a later time.
  An escrow that the review names counts even after the policy has dropped it. At first it did not, so such a policy revived the contract.
  A review of 0.5.0 names none, so every escrow that the contract lists counts. That can also end one whose revoked escrow was never trusted.
- **Cost:** One more prefix in a majority read that each assessment already makes. After a reinstatement, the requester submits the contract again.
- **Test:** `tests/simulation/alliance/test_revoked_reviews.py`, with a mutation.
- **Failed attempts:** In 0.5.0 this fix was dropped, because a test required that both officers could approve again after a reinstatement. Rejecting
  each pending contract during the revocation was not built: it would write a record for each, and miss a review that is still in flight.
