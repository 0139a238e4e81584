# After a restore, `revoke` never returned through a node with `storage_error`

- **Found by:** a model-run test of disk faults.
- **Symptom:** The node used half a core, while its peers reported the acknowledgment.
- **Cause:** It repeated the confirmations until its own replica held them, which stores nothing.
- **Fix:** It also remembers the confirmations that it has appended.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_node_with_a_storage_error_acknowledges_after_a_hold`
- **Failed attempts:** None.
