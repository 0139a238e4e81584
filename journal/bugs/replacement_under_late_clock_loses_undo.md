# A replacement under a clock that is behind loses its undo early (open)

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The only node's clock is 40 days behind during a replacement. Once it is set, retention deletes the replaced parts.
- **Cause:** Retention counts from the time that the change recorded, and confirms only the present time with another member.
- **Fix:** None yet.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_replacement_under_a_clock_that_is_behind_keeps_the_replaced_parts`
  (expected failure)
- **Failed attempts:** None, for lack of time. Dating a replacement by another member's time would make loads wait for that
  member. Dating it by the latest record would suspend retention after a clock that was far ahead.
