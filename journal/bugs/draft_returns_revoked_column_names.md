# `explain` returned a revoked result's column names after the acknowledgment

- **Found by:** a model-run test of the consent fixes. 0.6.0 has it too.
- **Symptom:** A draft attached a function's result and waited for a paused approver. The owner revoked meanwhile. 12 s after the acknowledgment, the analyst received the column names, which the function had chosen from rows.
- **Cause:** The schema's delivery returns its permit at once, and nothing checked the attached run again.
- **Fix:** After drafting, and again after explaining, each approver of an attached run must confirm that it would still deliver it. That also precedes an `InvalidContractError`, which can name columns.
  An approver that does not answer within 2 s makes the request unavailable. A preview is used because a second delivery would double the audit records.
- **Cost:** One more round to the attached runs' approvers and escrow for `submit`, and two for `explain` (not timed). A retry after an unanswered confirmation delivers the schema again. Other drafts are unaffected.
- **Open:** The confirmation holds no permit. If another member delays it, a revocation can be acknowledged up to about 2 s before the reply. A submission's contract has the names from its confirmation on.
  A submission that is already being recorded keeps them. Holding the permits for the whole draft [was built and undone](../limits/attached-column-names.md), since one dead gateway then blocked a revocation.
- **Test:** `tests/simulation/alliance/test_attached_schemas.py`, with a mutation, and an expected failure for the gap.
