# A purge under a clock that was ahead kept unused uploads with the table's earlier columns

- **Found by:** a model-run test of the fixes for purges under a wrong clock.
- **Symptom:** The purge succeeded, but the upload with the purged row remained and could be loaded.
- **Cause:** The purge collected the table's column sets from the last 35 days by its own clock.
- **Fix:** It counts those days back from retention's last deletion, whose time was confirmed.
- **Cost:** At a member where retention has deleted nothing recently, a purge reads older catalog versions, and also covers
  unused uploads with the table's columns from those. Not measured.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_purge_under_a_clock_that_is_ahead_covers_uploads_with_earlier_columns`
- **Failed attempts:** Asking another member for the time waits up to 3 s inside the catalog change, while appends pause for only 2 s.
  It was dropped when a purge under steady appends timed out, which then also happened without it.
