# A revocation of a purpose missed the contracts that spell it in another letter case

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** After revoking "AML review", results of "AML Review" were delivered, and new contracts ran.
- **Cause:** The scope had the purpose as written.
- **Fix:** The scope has it in lower case. A stored approval is also guarded by the lower-case scope. At start-up, each stored revocation that is in force is copied to it once. Rules and reuse terms still match exactly.
- **Cost:** Statuses show the purpose in lower case. An approval from 0.4.0 with capitals in its purpose ends if the lower-case spelling was ever revoked.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_revocation_matches_purpose_in_any_case`, `::test_purpose_revocation_stored_as_written_stays_in_force`
- **Failed attempts:** None.
