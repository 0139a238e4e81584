# A revocation does not delete an expired contract's result

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The file stays at the escrow for up to an hour, and its deletion has no receipt. It cannot be fetched.
- **Cause:** Expiry closes the result's record within a minute, and leaves the file to the hourly sweep. A revocation skips closed
  records.
- **Fix:** Expiry deletes the file before it closes the record. A later revocation has nothing to delete. A deletion by expiry has no
  receipt.
- **Cost:** None: the deletion is earlier. No chunk is delivered after the expiry in any case.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_revocation_deletes_the_file_of_a_result_that_may_have_expired`
- **Failed attempts:** None.
- **Fixed later:** An expired result has a receipt since 4745d7d0: `test_revocation_obtains_the_receipt_of_a_result_that_may_have_expired`, in the same file.
