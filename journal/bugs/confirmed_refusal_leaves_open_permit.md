# A fetch that waits for a roster entry can leave a permit that delays a revocation

- **Found by:** a model-run test of recent retention fixes.
- **Symptom:** The escrow's roster lacks the owner, who restores its policy just after a fetch has previewed a refusal. A later
  revocation was still unacknowledged after 120 s. It stays in force. 0.4.0 leaves such permits too.
- **Cause:** `Fetch.confirm_refusal` requests a real permit. If it is granted, the issuer needs the fence of an escrow that refuses
  its connections.
- **Fix:** Each approver [records its renewal without a permit](../abandoned-permits.md#refusals-during-a-roster-wait).
- **Test:** `tests/simulation/alliance/test_unused_delivery_permits.py`
- **Failed attempts:** None. Reverting [the fix that added the request](roster_wait_hides_policy_refusal.md) was
  rejected: that bug needs no race, and delivers a result that should stay refused.
