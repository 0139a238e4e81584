# A recovery ignored the revocations that a revoked node had witnessed

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `revoke-node 0` before `end-recovery` restored no revocation, and a revoked table was released.
- **Cause:** A list with a revoked or unknown signing key was skipped, and its keeper still counted as answered.
- **Fix:** The storage key alone authenticates a list.
- **Cost:** A thief who has the storage key and a colluding member can make a held member revoke scopes, which officers must
  reinstate.
- **Test:** `tests/simulation/membership/test_documents.py::test_revoking_a_node_loses_no_revocation_that_it_had_witnessed`
- **Failed attempts:** The report supposed that `revoke-node` sends no witness, so one was added after each confirmation. Its
  mutation changed nothing: the member's own confirmation already sends one. The addition was removed.
