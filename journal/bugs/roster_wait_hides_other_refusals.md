# A roster wait hides a distrusted escrow and an added postcondition

- **Found by:** a model-run test of recent retention fixes.
- **Symptom:** The escrow's roster lacks the owner, who distrusts one of the contract's two escrows or adds a postcondition. A fetch
  times out, and delivers once policy and roster are restored. 0.4.0 records no refusal either.
- **Cause:** A `DeliveryPreview` has `is_provisional` only if the renewal is refused, so `check_contract_end` names no approver.
- **Fix:** Each approver [records its renewal without a permit](../abandoned-permits.md#refusals-during-a-roster-wait).
- **Test:** `tests/simulation/alliance/test_roster_wait_refusals.py` and `tests/integration/consent/test_roster_waits.py`
- **Failed attempts:** None. Requesting a permit in these cases was rejected, because it would
  [leave more open permits](confirmed_refusal_leaves_open_permit.md).
