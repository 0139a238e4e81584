# A missing `complete_through` counted as complete

- **Found by:** model-run tests of monitors and of table changes.
- **Symptom:** A window was delivered from incomplete data in two ways. Under `max_staleness`, it read a snapshot from before the
  table's first declaration. And undoing a load from before that declaration removed the time, which released every waiting window.
- **Cause:** A table without a time is read as it is. The stale snapshot and the undo both turned "had no time yet" into "has no time".
- **Fix:** If the current snapshot has a time, a window takes an earlier snapshot only if that covers it too. An undo of an append,
  an upsert or a replacement gives `1970-01-01` where it would have removed the time. That needs no new field, so nodes of 0.6.0 wait too.
- **Cost:** After such an undo, windows wait until a load declares a time again.
- **Test:** `test_upserts.py::test_undo_never_removes_complete_through` in `tests/simulation/tables`, and the mutation
  `missing_time_counts_as_complete` in `tests/simulation/alliance/test_reuse_across_loads.py`.
