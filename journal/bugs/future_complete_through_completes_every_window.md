# A `complete_through` in the far future made every window complete

- **Found by:** a model-run review of the rules of `complete_through`.
- **Symptom:** After a typo such as 2072, each window ran before its rows were loaded, and loads with the right time were refused as earlier.
- **Cause:** No check compared the time with the clock.
- **Fix:** A node refuses a time more than 48 hours ahead. The end of the current day at UTC+14, given without an offset, is up to 38 hours
  ahead, and the rest is for clock skew. If release 0.6.0 has stored such a time, the next declaration replaces it.
- **Cost:** A table can no longer be declared complete for good. Until it is corrected, a stored time still counts: its owner may have meant it.
- **Test:** `test_complete_through_far_in_the_future_is_refused` and the next one in `tests/simulation/tables/test_upserts.py`
