# Appends at another node made a deletion fail as stale

- **Found by:** a model-run test of concurrent requests.
- **Symptom:** While 8 clients appended matching rows through another node, `delete_rows` raised `StaleRequestError`.
- **Cause:** A stale change reserved the next turn only at its own node.
- **Fix:** From its second refusal on, the node appends a `contention/` record. Every node then delays its appends until a
  change of another kind commits, for at most 2 s. No check depends on that hint.
- **Cost:** That delay, and one empty ledger record per such refusal, which is not archived. Not measured.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_appends_at_another_node_do_not_starve_a_deletion`
- **Failed attempts:** None.
