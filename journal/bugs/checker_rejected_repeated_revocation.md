# The fault checker reported a repeated revocation as a lost acknowledgment

- **Found by:** a CI run at a load average of about 100 on 32 cores.
- **Symptom:** P3 was invalid: generations 0 and 1 were acknowledged, and a read during a third `revoke` showed generation 2 as `recorded`.
- **Cause:** A repeated revocation starts a new generation, and the status described only the latest one.
- **Fix:** The status is that of the latest acknowledged generation that the revocation repeats, unless a reinstatement came between them.
- **Cost:** Three more ledger rounds per pending generation, in a status during a repetition.
- **Test:** `tests/simulation/alliance/test_repeated_revocations.py`
- **Failed attempts:** The checker was first changed to accept `recorded`, which hid the defect. That change is reverted.
