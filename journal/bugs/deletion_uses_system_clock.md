# One node's wrong clock made `delete-rows` delete rows that were not due

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** At a node that was 60 days ahead, `booked_at < current_date - INTERVAL 90 DAY` left 31 of 120 rows instead of 91.
- **Cause:** DuckDB read the worker's system clock.
- **Fix:** Temporary macros with the member's time shadow DuckDB's clock functions. A call such as `system.now()` names the
  original, so it is refused, as is `uuidv7()`.
- **Cost:** 5 ms per task, measured once.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_deletion_uses_the_member_time_and_not_the_system_clock`,
  and `tests/unit/tables/test_clock_functions.py`
- **Failed attempts:** None.
