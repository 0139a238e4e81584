# A replacement under a clock that is behind loses its undo early

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The only node's clock is 40 days behind during a replacement. Once it is set, retention deletes the replaced parts.
- **Cause:** Retention counts from the time that the change recorded, and confirms only the present time with another member.
- **Fix:** [Retention counts elapsed time](../elapsed-retention.md).
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_replacement_under_a_clock_that_is_behind_keeps_the_replaced_parts`,
  and `test_removal_times.py` and `test_confirmed_time.py` beside it.
- **Failed attempts:** In 0.5.0, a background task read other members' time after a replacement, and committed a `TimeCorrection`
  if the earliest was over an hour ahead. It made none if no member answered within an hour, if the node stopped first, or for a
  drop or deletion. It also let [a peer's clock extend retention](peer_clock_extends_retention.md).
  Rejected: counting from the first sweep that sees the replacement keeps data for 31 more days after an
  outage, and a sweep under the wrong clock would record the wrong time too. Dating it by the latest record would suspend retention
  after a clock that was far ahead.
