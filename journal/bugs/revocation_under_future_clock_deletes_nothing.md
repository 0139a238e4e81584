# A revocation under a clock that was ahead left the result at the escrow

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Fetches were refused, but `holdings` still listed the result and the saved step after the clock was corrected.
- **Cause:** The first deletion skipped the contract as expired, and its repetition was not due until the wrong time had passed.
- **Fix:** A pending deletion that is dated in the future is due too.
- **Cost:** None.
- **Test:**
  `tests/simulation/alliance/test_revocation_statuses.py::test_escrow_lists_no_result_that_was_revoked_under_a_clock_that_was_ahead`
- **Failed attempts:** None.
