# Below the disk reserve, a run on merged parts never finished

- **Found by:** a model-run test of the fix that made every writer check the reserve.
- **Symptom:** With 1,000 MiB free, a new run delivered, but one that was pinned 1,300 appends earlier waited, and its owner logged nothing.
- **Cause:** The run needs temporary copies of its merged parts. They checked the same reserve as loads, which can fill a disk up to it.
- **Fix:** Temporary copies may use half of the reserve. Below that, the run waits and the node logs why.
- **Cost:** The ledger may have only 512 MiB until the copies have been idle for 30 minutes.
- **Test:** `test_copy_for_a_pinned_run_may_use_half_of_the_reserve` in `tests/simulation/tables/test_disk_reserve.py`
