# One lost earlier snapshot broke `table history` and `table undo`

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Both failed with "snapshot does not exist", also after a new load.
- **Cause:** The history read the snapshot of every recent load.
- **Fix:** It ends before the latest load whose snapshot is lost.
- **Cost:** Loads before that one are not listed.
- **Test:** `tests/simulation/tables/test_lost_snapshots.py::test_history_lists_the_loads_after_a_lost_snapshot`
- **Failed attempts:** None.
