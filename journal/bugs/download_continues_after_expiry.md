# A download continued after its contract had expired

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** A client read 147 MB, 75 s after the expiry.
- **Cause:** Only the first chunk was checked against the expiry.
- **Fix:** The escrow checks every chunk. Each issuer's sweep also closes the live permits of an expired contract, which resets an idle download or a running stream.
- **Cost:** The sweep looks up the contract of each live permit. Not measured.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_download_ends_at_expiry`
- **Failed attempts:** None.
