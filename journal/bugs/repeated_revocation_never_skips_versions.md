# A repeated `revoke-node` never skipped the versions that a rollback had lost

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After a rollback of the nodes and `identity.json`, every repetition exited with 4, and no peer learned of the revocation.
- **Cause:** The first call saw no sign of the rollback. A repetition created no keys, and so never raised the version.
- **Fix:** A repetition that ends its wait with `may_be_outdated` and unconfirmed members skips the versions, creates keys and waits again.
- **Cost:** While every peer is down, each repetition rotates the keys once more and waits twice its `--timeout`.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_repeated_revocation_skips_the_versions_that_a_rollback_has_lost`
- **Failed attempts:** None built. Skipping before the wait would rotate again whenever a peer has only just restarted.
