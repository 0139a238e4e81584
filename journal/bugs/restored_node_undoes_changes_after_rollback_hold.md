# Restoring one node undid changes that were acknowledged after a rollback

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** All disks were rolled back. A node was later restored from a backup that was newer than the snapshots,
  and the member lost a load and a revocation.
- **Cause:** That of [the node that was left behind](returning_node_undoes_changes_after_end_recovery.md).
- **Fix:** The same. A history begins at the cold start and not at the hold, so an unwitnessed rollback is covered too.
- **Cost:** A node that is restored from a backup older than the member's latest cold start copies the whole ledger from
  its peers. It keeps its table parts and archive files.
- **Test:** `tests/simulation/ledger/test_histories.py::test_scenario_keeps_the_current_history`
- **Failed attempts:** None.
