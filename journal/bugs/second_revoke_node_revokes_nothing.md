# A second `revoke-node` reported success and revoked nothing

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After exit code 4 and a replacement, `revoke-node` of the same index exited with 0, and the replacement kept
  serving.
- **Cause:** Every such command counted as a repetition until one exited with 0.
- **Fix:** It is a repetition only while the index is in `unissued_indexes` of `identity.json`, which `replace-node` and `renew`
  clear. A file of 0.6.0 lacks the field, so it revokes again. That `replace-node` also signs a new version, which outdates a
  backup of the file. Commands lock the directory, since a waiting `revoke-node` overwrote what `replace-node` had stored.
- **Cost:** A repetition after `replace-node` now revokes the replacement.
- **Test:**
  `tests/integration/operations/test_key_recovery.py::test_revocation_after_a_replacement_ends_the_key_of_the_replacement`
- **Failed attempts:** None. Deciding by whether all members have confirmed was rejected: both intentions occur in both states.
  Always revoking again would use 5 of the 200 keys per repetition.
