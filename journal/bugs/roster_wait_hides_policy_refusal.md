# A roster wait hid the refusal of a stricter policy

- **Found by:** a model-run test of recent consent fixes.
- **Symptom:** While the escrow's roster lacked the owner, a fetch under a rejecting policy timed out. It delivered once policy and
  roster were restored.
- **Cause:** The check of the escrow's roster preceded all permit requests, so the owner recorded no refusal.
- **Fix:** The gateway asks an approver that previews an unrecorded refusal for its permit. It does not if its own roster lacks the
  escrow, through which a granted permit has to be returned.
- **Cost:** A second preview and one permit request, only for a waiting fetch whose status has a refusal.
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_policy_refusal_is_final_while_the_roster_of_the_escrow_lacks_the_owner`
- **Replaced:** Each approver now [records its renewal without a permit](../abandoned-permits.md#refusals-during-a-roster-wait).
- **Failed attempts:** None.
