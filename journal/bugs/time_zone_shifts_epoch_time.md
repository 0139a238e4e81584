# `--time-zone` shifts a time that is derived from an epoch number

- **Found by:** a model-run test of the clients.
- **Symptom:** With `--derive "t=epoch_ms(ms)" --time-zone Europe/Berlin`, 1768478400000 (12:00 UTC) loads as 11:00 UTC.
  `make_timestamp(ms * 1000)` does the same. `timezone('UTC', epoch_ms(ms))` and `to_timestamp(ms / 1000)` load 12:00 UTC.
- **Cause:** These functions return a `TIMESTAMP` in UTC, and the load reads every `TIMESTAMP` as a local time in `--time-zone`.
- **Fix:** `has_counted_time` finds a zoneless time whose only inputs are one or two numbers, by types and not by function names.
  The load refuses it unless `timezone()` states its zone. Converting it would be a guess: a spreadsheet's serial is a local time.
- **Test:** `tests/unit/loading/test_derivation.py::test_epoch_time_without_a_zone_is_refused_under_time_zone`
- **Failed attempts:** None.
