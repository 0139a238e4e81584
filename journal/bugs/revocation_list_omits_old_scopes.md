# `revocations` omitted a scope that was still revoked, after 1,000 later revocations

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** The list had exactly 1,000 entries, and no warning.
- **Cause:** It read one page.
- **Fix:** It reads all pages.
- **Cost:** The reply grows with the number of scopes that were ever revoked. Not measured.
- **Test:** `tests/simulation/alliance/test_revocation_statuses.py::test_list_has_every_revoked_scope`
- **Failed attempts:** None.
