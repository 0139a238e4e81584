# A node that missed `roster remove` sent rows to the removed member

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** After a short partition, the removed member's new contracts were approved and delivered through that node.
- **Cause:** The roster's version was in no guard, and the notification of other nodes ignores failures.
- **Fix:** Permits and releases are guarded by the next roster version, and each later chunk of a result reads it. An issuer grants no permit for an attempt whose holder, escrow or owner is not in its roster.
- **Cost:** One more key in each guard. A release that races with any roster change is retried. A run waits while an approver's roster lacks one of those members.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_node_with_outdated_roster_grants_no_permit`, `::test_node_with_outdated_roster_releases_nothing`
- **Failed attempts:** None.
