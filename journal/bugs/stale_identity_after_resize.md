# An `identity.json` from before a resize or a move could not rotate or revoke

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Both commands failed for good. Correcting `endpoints`, as the error advised, made the file invalid.
- **Cause:** They recovered keys from the nodes' document, but not addresses.
- **Fix:** They adopt the addresses of that document, which the root has signed. An address of `identity.json` stays if the node count is the same and a node serves there.
- **Cost:** The document has no API port or `listen_host`. The port follows the data port, as in every `--node`, and only a wildcard `listen_host` carries over.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_outdated_identity_adopts_the_current_addresses`
- **Failed attempts:** The first fix read only the first node that answered. If that was a revoked machine that still ran, `rotate-keys` announced its address, as a model-run test showed. A rotation now takes the latest document of all nodes, which costs 10 s for each dead address (`test_outdated_identity_keeps_no_address_of_a_running_revoked_node`). A revocation still asks one node, since it must not wait.
