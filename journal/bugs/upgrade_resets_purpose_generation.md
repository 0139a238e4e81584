# After the upgrade, a retried old reinstatement undid a later revocation of a purpose

- **Found by:** a model-run test of races between requests.
- **Symptom:** The revocation of generation 1 was shown as generation 0. No release had this bug.
- **Cause:** [Its copy](purpose_revocation_is_case_sensitive.md) took the generation of the lower-case scope.
- **Fix:** Every generation up to its own is revoked there.
- **Cost:** One record per generation.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_purpose_revocation_stored_as_written_keeps_its_generation`
- **Failed attempts:** None.
