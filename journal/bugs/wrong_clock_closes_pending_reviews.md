# A clock that was ahead closed pending reviews permanently

- **Found by:** a model-run review of the operator's tools, and reproduced in the simulator.
- **Symptom:** The reviews stayed closed after the clock was set.
- **Cause:** The sweep trusted the member's own time.
- **Fix:** It closes a review only once another member's time confirms the expiry.
- **Cost:** Not measured.
- **Test:** `tests/simulation/alliance/test_local_faults.py::test_clock_that_is_ahead_closes_no_pending_review`
- **Failed attempts:** None.
