# A restored `identity.json` dropped later keys, or could never rotate again

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After three moves, peers adopted a document in which a stolen key was not revoked, and witnessed revocations were
  lost. With equal version numbers, `rotate-keys` failed for good and every contract was refused.
- **Cause:** Documents were compared only by version, and the command replaced its keys by those of the node's document.
- **Fix:** See [the decision](../diverged-member-documents.md).
- **Cost:** After a restore, the version number jumps to about 30 million, and a rotation may take a second round.
- **Test:** `tests/integration/operations/test_key_recovery.py::test_one_rotation_recovers_the_keys_that_a_restore_has_lost`,
  `tests/unit/node/test_document_versions.py`, and `test_peer_refuses_a_document_that_drops_a_revocation` in the simulator
- **Failed attempts:** None.
