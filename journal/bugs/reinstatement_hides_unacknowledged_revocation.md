# A reinstatement hid that the revocation before it was still unacknowledged

- **Found by:** a model-run test of races between requests.
- **Symptom:** The list showed only `reinstated`, waiting for nobody.
- **Cause:** It showed each scope's latest record.
- **Fix:** It also lists that revocation, until it is acknowledged.
- **Cost:** A scope can have two entries meanwhile.
- **Test:** `tests/simulation/alliance/test_revocation_statuses.py::test_list_has_the_unacknowledged_revocation_of_a_reinstated_scope`
- **Failed attempts:** None.
