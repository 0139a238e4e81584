# A fetch from a removed escrow never ended if a policy refused the result

- **Found by:** a model-run test of the fix for [roster waits](missing_escrow_or_approver_refuses_run.md).
- **Symptom:** `fetch_result()` still retried after the contract had expired.
- **Cause:** The wait ended only for an expiry or a revocation. A policy's refusal hid both at the gateway, and the expiry at the
  approver.
- **Fix:** The gateway raises any refusal that it has recorded. An approver reports an expired contract as `expired`, unless it is
  revoked.
- **Cost:** After the expiry, `fetch_refusal` reads `expired` instead of a policy's refusal that the gateway has not recorded.
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_fetch_from_a_removed_escrow_ends_despite_a_policy_refusal`
- **Failed attempts:** None.
