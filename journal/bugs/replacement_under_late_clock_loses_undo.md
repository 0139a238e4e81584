# A replacement under a clock that is behind loses its undo early

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The only node's clock is 40 days behind during a replacement. Once it is set, retention deletes the replaced parts.
- **Cause:** Retention counts from the time that the change recorded, and confirms only the present time with another member.
- **Fix:** After a replacement, a background task reads other members' time. If the earliest is over an hour ahead, it commits a
  `TimeCorrection` as a catalog version, which orders it with retention. Retention, undo and purges use the corrected time, unless
  it is still in the future.
- **Cost:** Up to three calls per replacement, which the load does not wait for. A field in each catalog version. If all answering
  members are ahead by up to 31 days, replaced data stays that much longer.
- **Test:** `tests/simulation/tables/test_confirmed_time.py::test_replacements_under_a_clock_that_is_behind_are_dated_by_the_peer`
- **Still open:** No correction is made if no member answers within an hour, if the node stops first, or for a drop or deletion.
  `tests/simulation/tables/test_wrong_clocks.py::test_replacement_under_a_clock_that_is_behind_keeps_the_replaced_parts` (expected
  failure) has no other member. Its ledger equals that of a member with a right clock that was down for 40 days.
  A drop and a deletion are the expected failures of
  `tests/simulation/tables/test_removal_times.py::test_change_under_a_clock_that_is_behind_retains_the_removed_parts`.
- **Failed attempts:** None. Rejected: counting from the first sweep that sees the replacement keeps data for 31 more days after an
  outage, and a sweep under the wrong clock would record the wrong time too. Dating it by the latest record would suspend retention
  after a clock that was far ahead.
