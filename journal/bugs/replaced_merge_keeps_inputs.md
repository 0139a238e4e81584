# An upsert kept the inputs of a merge for a month

- **Found by:** a model-run test of 600 appends with an upsert after every 50.
- **Symptom:** 396 files remained instead of 4.
- **Cause:** Retirement found the inputs only of merges that one version still contained. An upsert, deletion, undo or replacement removes a merge sooner.
- **Fix:** Any committed merge of the last day counts. An older one does not: an undo may have restored one of its inputs, whose snapshots
  could then outlive it. The same pass deletes the merges with which release 0.6.0 lost an attempt.
- **Cost:** One ledger read for each removed merge and boot.
- **Test:** `test_inputs_of_a_merge_are_deleted_although_a_change_has_removed_it` in `tests/simulation/tables/test_competing_writers.py`
