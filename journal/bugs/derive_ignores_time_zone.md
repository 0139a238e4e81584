# `--derive` was evaluated in UTC despite `--time-zone`

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 16:30 in Juneau got the next day's date.
- **Cause:** The session's time zone was always UTC.
- **Fix:** A load with derived columns sets the session's time zone.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_derivation_uses_the_time_zone`
- **Failed attempts:** None.
