# A download continued after an acknowledged revocation that listed its contract

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** A download that began before a policy change completed after the revocation of the renamed rule.
- **Cause:** That of [the running release](revocation_misses_running_release.md).
- **Fix:** The same. The report also omits a contract whose only matching coverage record is of a proposal that was not chosen.
- **Cost:** The same.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_revocation_covers_permit_from_before_renewal`
- **Failed attempts:** None.
