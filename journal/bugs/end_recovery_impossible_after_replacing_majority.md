# `end-recovery` accepted no token if every running node was a replacement

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The nodes waited forever.
- **Cause:** A replacement knew tokens only from the ledger.
- **Fix:** `replace-node` gives it the hash of the token in `admin.toml`. The ledger's record or revocation of that
  token takes precedence.
- **Cost:** Until it has copied the ledger, a replacement accepts that token for health, metrics and `end-recovery`,
  even if it was revoked.
- **Test:** `tests/integration/operations/test_recovery.py::test_admin_ends_the_recovery_of_replacements_only`
- **Failed attempts:** None.
