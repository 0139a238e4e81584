# The upgrade audits a purpose's revocation again (open)

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A purpose with a capital letter was revoked under 0.4.0. After the upgrade, the revocation has the upgrade's time, and the
  audit trail has a second one by the same officer. The purpose stays revoked.
- **Cause:** `migrate_purpose_revocations` dates its copy by the present time.
- **Fix:** In part: the copy's reason says that the upgrade extended the revocation. [Its time stays](../limits/record-times.md#a-purpose-that-the-upgrade-revokes-again).
- **Test:** `tests/simulation/alliance/test_coverage.py::test_purpose_revocation_stored_as_written_keeps_its_time` (expected failure)
- **Failed attempts:** None. Rejected: the original time would add a record to a period that may have been exported already.
