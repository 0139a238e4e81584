# Open: a fetch returns `permission_denied` while the escrow's roster lacks an approver

- **Found by:** a model-run review of [roster waits](missing_escrow_or_approver_refuses_run.md).
- **Symptom:** The error is not retryable, although a fetch succeeds once the entry is added.
- **Cause:** The escrow cannot verify that approver's permit, and treats it as forged.
- **Fix:** None.
- **Cost:** None.
- **Test:**
  `tests/simulation/alliance/test_roster_changes.py::test_fetch_is_retryable_while_the_roster_of_the_escrow_lacks_an_approver`,
  an expected failure
- **Failed attempts:** A retryable error from the escrow made each retry take new permits, and was undone.
