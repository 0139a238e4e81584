# An `identity.json` from an interrupted `revoke-node` revoked the replacement

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** With that file restored, `rotate-keys`, or `revoke-node` of another index, revoked the first index again.
- **Cause:** Both commands resumed the file's pending revocations, although the nodes had completed them.
- **Fix:** A pending revocation is dropped if the nodes have a later document in which its keys are revoked.
- **Cost:** None.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_identity_from_an_interrupted_revocation_does_not_revoke_the_replacement`
- **Failed attempts:** None.
