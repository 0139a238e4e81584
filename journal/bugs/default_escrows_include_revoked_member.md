# A member chose an escrow that it had revoked as a default

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** After `revoke --escrow`, each contract without `escrows` that read only other members' tables was refused as
  `revoked`.
- **Cause:** The gateway consulted only the owners' revocations.
- **Fix:** It consults the catalog of every approver, including its own member.
- **Cost:** A draft without `escrows` reads one more cached catalog; not measured.
- **Test:** `tests/simulation/alliance/test_retries.py::test_default_escrows_omit_a_member_that_the_requester_has_revoked`
- **Failed attempts:** None.
