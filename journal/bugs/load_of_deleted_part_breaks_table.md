# A load of a part that a purge had deleted made its table unreadable

- **Found by:** a model-run test of the fixes for purges under a wrong clock.
- **Symptom:** The load succeeded, and runs on the table were then refused as `input_unavailable`.
- **Cause:** A load inferred from times and column sets whether its parts existed. After a purge under a wrong clock, both were wrong.
- **Fix:** It also reads each part's deletion record, and fails with `ConflictError` if there is one.
- **Cost:** One more majority read for each 500 parts of a load or deletion. Not measured.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_load_refuses_a_part_purged_under_a_clock_that_is_behind`
- **Failed attempts:** None.
