# A run never ended if counting the rows for its precondition took over 120 s

- **Found by:** a model-run test of load and limits.
- **Symptom:** The scan was killed and restarted every 120 s.
- **Cause:** The count ran within the timeout of a permit request.
- **Fix:** It has a request of its own, with the timeout of an execution.
- **Cost:** That of [the precondition's outcome](owner_sends_bits_before_last_approval.md).
- **Test:** `tests/simulation/alliance/test_preconditions.py::test_slow_count_is_not_restarted`
- **Failed attempts:** None.
