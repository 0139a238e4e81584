# A node that set its ledger aside forgot a peer's new address

- **Found by:** a model-run test of the changes to recovery.
- **Symptom:** It never became `ready`.
- **Cause:** Its new ledger had no roster, and the moved peer had stopped announcing its address.
- **Fix:** Nodes [keep announcing their addresses](restored_node_cannot_find_moved_peers.md).
- **Cost:** Such a node waits up to 20 s.
- **Test:** `tests/integration/operations/test_recovery.py::test_nodes_find_their_moved_peers`
- **Failed attempts:** None.
