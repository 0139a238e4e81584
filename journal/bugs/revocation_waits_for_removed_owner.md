# A revocation waited forever for an owner that was removed from the roster

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** With the escrow and another owner lost and removed, a revocation was never acknowledged.
- **Cause:** Only the removal of an escrow or a gateway's member was evidence.
- **Fix:** A removed owner that does not answer counts as stopped, by the route `removal`.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_removal_of_silent_owner_and_escrow_ends_the_wait`
- **Failed attempts:** None.
