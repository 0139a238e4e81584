# `--time-zone` and a derived `timezone()` converted a time twice

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With `--time-zone Europe/Berlin`, `timezone('America/New_York', t)` stored a wrong instant. With Berlin
  in both, a repeated local time was still refused.
- **Cause:** `time_zone` made the input an instant, `timezone()` turned it into a local time, and `time_zone` converted
  that again.
- **Fix:** If the result is stored as an instant, the call's argument reads the time as written. Other references to the
  column stay instants. A local time of another zone that is derived from times with offsets is refused unless it is
  declared as `TIMESTAMP`.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_option_scope.py::test_timezone_call_reads_the_local_time_as_written`
- **Failed attempts:** The first fix missed `(t AT TIME ZONE a AT TIME ZONE b)::DATE`.
  Omitting `time_zone` for all inputs was rejected: it changes `epoch(t)`.
  A model-run test of the second found that it reversed calls in conditions, in other expressions and in round trips.
  Now only the flow of each call's own time decides.
