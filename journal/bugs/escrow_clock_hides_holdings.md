# An escrow whose clock is ahead lists no stored result

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A purge and `holdings` omit a result, which can be fetched once the clock is set.
- **Cause:** `Retention._handle_listing` filters by the escrow's time, whereas deletion waits for a confirmed time.
- **Fix:** `ListHoldings` carries the owner's time, and the escrow filters by the earlier of the two.
- **Cost:** One field. For an owner whose clock is behind, the escrow reads the result records of that interval.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_escrow_whose_clock_is_ahead_lists_its_result`
- **Failed attempts:** None. Rejected: confirming the time with a third member can take 3 s of the 5 s that a listing has.
