# `--time-zone` shifts a time that is derived from an epoch number (open)

- **Found by:** a model-run test of the clients.
- **Symptom:** With `--derive "t=epoch_ms(ms)" --time-zone Europe/Berlin`, 1768478400000 (12:00 UTC) loads as 11:00 UTC.
  `make_timestamp(ms * 1000)` does the same. `timezone('UTC', epoch_ms(ms))` and `to_timestamp(ms / 1000)` load 12:00 UTC.
- **Cause:** These functions return a `TIMESTAMP` in UTC, and the load reads every `TIMESTAMP` as a local time in `--time-zone`.
- **Fix:** None. The type does not distinguish the two, so a fix has to inspect the expression.
- **Test:** `tests/unit/loading/test_derivation.py::test_time_zone_does_not_shift_an_epoch_time` (expected failure)
- **Failed attempts:** No fix was attempted.
