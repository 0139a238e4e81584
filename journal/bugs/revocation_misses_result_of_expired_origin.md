# A revocation did not delete a result that derived from a step of an expired contract

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** Fetches were refused, but the escrow kept the result.
- **Cause:** The owner named only the approvals in its index of unexpired ones.
- **Fix:** The repetition of a deletion asks each escrow which contracts are behind its objects, and has those of every withdrawn approval deleted.
- **Cost:** Each such repetition reads the escrow's unexpired results. Not measured. One new peer message.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_revocation_of_an_expired_origin_deletes_derived_results`
- **Failed attempts:** None.
