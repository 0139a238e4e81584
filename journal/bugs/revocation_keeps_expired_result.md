# A revocation does not delete an expired contract's result (open)

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The file stays at the escrow for up to an hour, and its deletion has no receipt. It cannot be fetched.
- **Cause:** Expiry closes the result's record within a minute, and leaves the file to the hourly sweep. A revocation skips closed
  records.
- **Fix:** None yet.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_revocation_deletes_the_file_of_a_result_that_may_have_expired`
  (expected failure)
- **Failed attempts:** None, for lack of time. The file could be deleted with the closure.
