# An officer's rejection was never witnessed

- **Found by:** a model-run test of races between requests.
- **Symptom:** After a rollback there was no hold, and the contract could be approved.
- **Cause:** Only a list of record kinds caused a routine witness.
- **Fix:** Every record does, except those of witnesses.
- **Cost:** One listener call per stored record. Not measured.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_rejection_is_witnessed`
- **Failed attempts:** None.
