# An `identity.json` from before a resize or a move could not rotate or revoke

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Both commands failed for good. Correcting `endpoints`, as the error advised, made the file invalid.
- **Cause:** They recovered keys from the nodes' document, but not addresses.
- **Fix:** They adopt the addresses of that document, which the root has signed. An address of `identity.json` stays if the node count is the same and a node serves there.
- **Cost:** The document has no API port or `listen_host`. The port follows the data port, as in every `--node`, and only a wildcard `listen_host` carries over.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_outdated_identity_adopts_the_current_addresses`
- **Failed attempts:** None.
