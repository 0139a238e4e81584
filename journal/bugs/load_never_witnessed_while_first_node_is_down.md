# While node 0 was down, a change soon after another witness was never witnessed

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A rollback lost 50 of 53 rows without a hold.
- **Cause:** The other nodes skipped their turn if any witness was under 120 s old.
- **Fix:** A node skips it only for a witness that follows the change, and that a peer has stored.
- **Cost:** One record per routine witness.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_change_is_witnessed_despite`
- **Failed attempts:** None.
