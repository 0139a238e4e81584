# A node that failed 0.4 s after a complete fetch blocked every covering revocation

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** The revocation waited until that node returned.
- **Cause:** The closure of the release and the return of the permits were each delayed by a second.
- **Fix:** The closure is appended within 50 ms, and permits are returned after 0.1 s. A failure within that time is still indistinguishable from one during the fetch.
- **Cost:** One more append per fetch, and smaller batches of returns. Not measured.
- **Test:** `tests/simulation/alliance/test_lasting_approvals.py::test_escrow_that_fails_just_after_a_fetch_blocks_no_revocation`
- **Failed attempts:** None.
