# `end-recovery` continued with blank ledgers while the restored node ran

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The restored node had a retired certificate. Two replacements ended the recovery, and the only tables were moved to
  `abandoned/`.
- **Cause:** Any failed pull counted as a stopped node.
- **Fix:** The node first makes a TLS handshake with each unreached peer, and refuses if that shows an expired certificate or an
  unrevoked one of another rotation.
- **Cost:** Up to 2 s more if a missing node's address does not answer.
- **Test:**
  `tests/integration/operations/test_key_recovery.py::test_recovery_does_not_end_without_a_running_node_of_an_earlier_rotation`
- **Failed attempts:** None. Refusing whenever all reachable ledgers are blank was rejected, since a member that has lost every
  disk would need all its machines first. It was [adopted later, and undone](end_recovery_discards_stopped_nodes.md).
