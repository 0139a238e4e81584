# `explain` returned a revoked result's column names after the acknowledgment

- **Found by:** a model-run test of the consent fixes. 0.6.0 has it too.
- **Symptom:** A draft attached a function's result and waited for a paused approver. The owner revoked meanwhile. 12 s after the acknowledgment, the analyst received the column names, which the function had chosen from rows.
- **Cause:** The schema's delivery returns its permit at once, and nothing checked the attached run again.
- **First fix:** After drafting, each approver of an attached run had to confirm it again. That held no permit, so a slow member left a gap of up to 2 s between the first answer and the reply.
- **Fix:** The schema's fetch stays open until the draft or its explanation is complete. A revocation stops it like a download, and the result or error is then discarded.
  The approvers are asked only after such a stop, for the reason.
- **Cost:** A revocation of the attached run waits for the gateway and the escrow during the whole draft, as during a download. A stop without a refusal makes the client retry, which delivers the schema again.
  `submit` saves one round to the approvers and the escrow, and `explain` two.
- **Limit:** A submission whose draft was complete before the revocation is still recorded, with the names in its contract or its error. By then the recipient's member has received them, and waits only for its own ledger.
- **Test:** `tests/simulation/alliance/test_attached_schemas.py`, with two mutations. On real nodes with a paused escrow, the names arrived 1.5 s after the acknowledgment before this fix.
  With it, none did in five timings, and each acknowledgment waited for that escrow's 8 s pause.
