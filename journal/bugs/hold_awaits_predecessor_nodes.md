# After a hold, revocations waited for the nodes of a replaced member

- **Found by:** a model-run test of recent storage fixes.
- **Symptom:** A lost member of three nodes was removed, and its one-node successor was added at once. Revocations stayed `recorded`.
- **Cause:** `OlderAttempts._close_at_member` kept the old node list as long as the roster had the name.
- **Fix:** The task ends when the member's key changes, and a new one asks the successor's nodes.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_hold_awaits_only_the_nodes_of_a_replaced_members_successor`
- **Failed attempts:** None.
