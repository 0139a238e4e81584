# `revoke-node` could not complete while an earlier revoked node was not replaced

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `revoke-node 1` exited with 1 while the revoked node 0 ran, before any node had its keys, and with 4 while it was stopped.
- **Cause:** The command forgot a revocation once it was acknowledged, and only continued past unavailable nodes.
- **Fix:** `unissued_indexes` lasts until the replacement. A revocation continues past any node's error, and does not wait for a node in that list or with a revoked certificate.
- **Cost:** Such a node is still tried, for up to 10 s, since a restored `identity.json` may precede its replacement. After `renew`, or a revocation by 0.6.0, a stopped one must be named again.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_revocation_needs_no_replacement_of_an_earlier_revoked_node`
- **Failed attempts:** None.
