# The upgrade drops a first approval after an earlier revocation of an escrow (open)

- **Found by:** a model-run test of recent consent fixes.
- **Symptom:** Under 0.4.0, an escrow is revoked and distrusted, and then the first of two officers approves a contract that lists it.
  After the upgrade, that officer has to approve again.
- **Cause:** An endorsement of 0.4.0 names no policy version or generation, so every revocation counts as a later one.
- **Fix:** [None is safe](../limits/record-times.md#an-approval-of-040).
- **Test:** `tests/simulation/alliance/test_endorsement_scopes.py::test_first_approval_of_an_older_release_survives_an_earlier_revocation`
  (expected failure)
- **Failed attempts:** None. Rejected: only their times order the two records, and a wrong clock would then revive a revoked approval.
  Exempting records of 0.4.0 would do so too.
