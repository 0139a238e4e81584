# A purge under a clock that was ahead prevented later undos of every table

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A replacement from a second ago was refused as older than the retention period.
- **Cause:** The purge advanced `retained_since` by its unconfirmed time.
- **Fix:** It leaves that field to retention, and an undo checks that its parts exist. Unless another member confirms
  its time, a purge considers all catalog versions, so it neither misses its own snapshots nor deletes other tables' parts.
- **Cost:** A purge asks up to three members for their time, and waits up to 3 s for a silent one.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_purge_under_a_clock_that_is_ahead_affects_only_its_table`
- **Failed attempts:** None.
