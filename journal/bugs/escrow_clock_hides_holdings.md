# An escrow whose clock is ahead lists no stored result (open)

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A purge and `holdings` omit a result, which can be fetched once the clock is set.
- **Cause:** `Retention._handle_listing` filters by the escrow's time, whereas deletion waits for a confirmed time.
- **Fix:** None yet.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_escrow_whose_clock_is_ahead_lists_its_result` (expected
  failure)
- **Failed attempts:** None, for lack of time. Confirming the time can take 3 s of the 5 s that a listing has.
