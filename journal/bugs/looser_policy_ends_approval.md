# Trusting a revoked escrow ended an approval that had never named it

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** A ready result was refused for good, and no preview or status showed that.
- **Cause:** The renewal added the escrow, found it revoked, and recorded a refusal. Previews ignored revoked scopes.
- **Fix:** A renewal omits such an escrow. Previews and statuses report an approval that only a revoked rule would renew.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_lasting_approvals.py::test_trusting_a_revoked_escrow_ends_no_approval`, `::test_preview_shows_that_a_revoked_rule_would_end_an_approval`
- **Failed attempts:** None.
