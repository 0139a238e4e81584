# An officer's approval skipped the check of changed columns

- **Found by:** a model-run test of consent and revocation.
- **Symptom:** A NATURAL JOIN ignored a common column that was added during the review.
- **Cause:** The check ran only while the contract had no decision.
- **Fix:** It runs until the contract has pinned its first snapshots, on the tables that are pinned.
- **Cost:** One ledger read per approval of a contract whose tables have changed.
- **Test:** `tests/integration/consent/test_catalog_changes.py::test_change_just_before_an_officers_approval_is_checked`
- **Failed attempts:** None.
