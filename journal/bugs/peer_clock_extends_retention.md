# A peer's clock that is ahead extends the retention of other tables (open)

- **Found by:** a model-run test of recent retention fixes.
- **Symptom:** The only answering peer is 25 days ahead during a replacement, and another table is then dropped. Its files are still
  stored on day 50. 0.4.0 deletes them.
- **Cause:** Retention keeps the parts of every table in both catalog versions of a `TimeCorrection`, which needs only one peer's time.
- **Fix:** None yet. Both `exclude_current` and the loop over `list_version_ranges` would have to keep only the replaced table.
- **Test:** `tests/simulation/tables/test_confirmed_time.py::test_peer_clock_that_is_ahead_does_not_retain_another_table` (expected
  failure)
- **Failed attempts:** None: there was no time to test a change that deletes more files. Reverting
  [the corrections](replacement_under_late_clock_loses_undo.md) was rejected, because that bug lost data.
