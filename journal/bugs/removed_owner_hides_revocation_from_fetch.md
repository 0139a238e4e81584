# A fetch of a revoked result times out after the requester has removed the owner

- **Found by:** a model-run test of recent consent fixes.
- **Symptom:** The fetch gets the retryable error "not in the roster" instead of the refusal `revoked`. It delivers nothing.
  In the simulation, the requester's removal suffices. If only the escrow has removed the owner, the fetch is refused.
- **Cause:** The gateway learns of the revocation from the owner's reply to a permit request or preview, and cannot send either to a
  member outside its roster.
- **Fix:** A waiting fetch [asks the removed owner too](../abandoned-permits.md#refusals-during-a-roster-wait).
- **Test:** `tests/simulation/alliance/test_roster_refusals.py::test_fetch_of_a_revoked_result_is_refused_after_the_removal_of_its_owner`
- **Failed attempts:** None.
