# `end-recovery` continued with blank ledgers while the nodes with data were stopped

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Two replacements ended the recovery. The third node then moved the only ledger and tables to `abandoned/`.
- **Cause:** Only a running node with another certificate prevented that.
- **Fix:** The command refuses while a node is unreachable and no reachable node has a whole ledger.
- **Cost:** A member that has lost every disk and backup must start a replacement of every node first. `replace-node --node` can put several on one machine.
- **Test:** `tests/simulation/ledger/test_recovery.py::test_recovery_does_not_end_with_blank_ledgers_while_a_node_is_missing`
- **Failed attempts:** None.
