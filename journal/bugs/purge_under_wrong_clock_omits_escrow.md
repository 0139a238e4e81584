# A purge under a clock that was ahead asked no escrow

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** It reported no step, result or pending escrow, although an escrow stored both.
- **Cause:** The owner listed the escrows of approvals that were unexpired by its own clock.
- **Fix:** Unless another member confirms the time, a purge and a revocation's reconciliation also ask every earlier
  escrow in the roster.
- **Cost:** Both read the whole index of escrow uses, and may ask three members for their time. Not measured.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_owner_whose_clock_is_ahead_has_its_step_deleted`
- **Failed attempts:** None.
