# A revocation of a revoked scope left no audit record

- **Found by:** a model-run test of consent and revocation.
- **Symptom:** The second officer's name and reason were in no record.
- **Cause:** The request reused the first revocation's record. Of two concurrent revocations, replicas kept only one.
- **Fix:** Each revocation decides a record of its own.
- **Cost:** See timed_out_reinstatement_undoes_later_revocation.md.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_each_of_several_revocations_of_a_scope_is_audited`
- **Failed attempts:** None.
