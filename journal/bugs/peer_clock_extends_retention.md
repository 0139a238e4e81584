# A peer's clock that is ahead extends the retention of other tables

- **Found by:** a model-run test of recent retention fixes.
- **Symptom:** The only answering peer is 25 days ahead during a replacement, and another table is then dropped. Its files are still
  stored on day 50. 0.4.0 deletes them.
- **Cause:** Retention keeps the parts of every table in both catalog versions of a `TimeCorrection`, which needs only one peer's time.
- **Fix:** [Retention counts elapsed time](../elapsed-retention.md), and the corrections are deleted.
- **Test:** `tests/simulation/tables/test_confirmed_time.py::test_peer_clock_that_is_ahead_does_not_retain_another_table`
- **Failed attempts:** None. Only reverting
  [the corrections](replacement_under_late_clock_loses_undo.md) was rejected, because that bug lost data.
