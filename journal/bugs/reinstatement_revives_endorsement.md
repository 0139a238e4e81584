# A reinstatement revived the first of two officers' approvals

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** One officer approved and then revoked a contract. The second alone reinstated and approved it, and it ran.
- **Cause:** An endorsement named no scope generation, and every endorsement counted.
- **Fix:** An endorsement names its generations, and counts only while they are current. Its officer can approve again.
- **Cost:** A pending contract's endorsement from 0.4.0 must be repeated if one of its scopes was ever reinstated.
- **Test:** `tests/simulation/alliance/test_revoked_reviews.py`. Such a contract now [stays revoked](pending_contract_is_not_revoked_after_reinstatement.md).
- **Failed attempts:** None.
