# The renewal of a standing contract's run looped forever

- **Found by:** a model-run test that checked a history of requests against the promises.
- **Symptom:** An owner's standing contract gained a scope under a new policy, and an officer revoked that scope. The fetch of an earlier run, or a
  waiting window, then never returned. A member with one node stopped answering, also after a restart.
- **Cause:** The child's renewal inherited the revoked scope, so its marker's guard failed. The loop expected the next evaluation to read the
  revocation, but that reads only the child's own scopes.
- **Fix:** The loop keeps the keys that refused the marker, and `_apply_parent` checks the parent's approval against them.
- **Cost:** None. Reading the parent's guard keys instead would add a round to each child's renewal.
- **Test:** `test_child_is_refused_after_revocation_of_scope_that_only_its_parent_gained`, and the mutation `child_renewal_ignores_parent_revocation`.
  The scenarios of `dependency_scenarios.py` fail if one task makes over 100 ledger operations.
- **Failed attempts:** None.
