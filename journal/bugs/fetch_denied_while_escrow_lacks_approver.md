# A fetch returned `permission_denied` while the escrow's roster lacked an approver

- **Found by:** a model-run review of [roster waits](missing_escrow_or_approver_refuses_run.md).
- **Symptom:** The error is not retryable, although a fetch succeeds once the entry is added.
- **Cause:** The escrow cannot verify that approver's permit, and treats it as forged.
- **Fix:** The majority check that precedes the permits names the approvers, and the escrow fails it with `unavailable`.
- **Cost:** One field in that request. Such a fetch waits until the entry is added, or the contract is revoked or expires.
- **Test:**
  `tests/simulation/alliance/test_roster_changes.py::test_fetch_is_retryable_while_the_roster_of_the_escrow_lacks_an_approver`
- **Failed attempts:** A retryable error from the escrow made each retry take new permits, and was undone.
