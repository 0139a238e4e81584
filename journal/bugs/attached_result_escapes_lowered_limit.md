# An attaching contract read a result that a lowered limit refused

- **Found by:** a model-run test of earlier leads.
- **Symptom:** An owner lowered `max_result_rows` from none to 10, which refused the fetch of a result of 100 rows. Ten runs of a standing contract that
  attached it still delivered all 100.
- **Cause:** The origin's current conditions applied to the new result, and never to the attached one.
- **Fix:** Each approver sends its current conditions for each attached origin with its permit. The escrow, which alone knows the row count,
  checks the attached result as a fetch would, before any owner releases a row.
- **Cost:** An optional field in `PermitGrant`. An escrow node of version 6 ignores it, so the check needs an upgraded approver and escrow.
- **Test:** `test_attached_result_must_meet_a_lowered_limit`, and the mutation `attached_result_not_checked`.
- **Failed attempts:** The field was first in the signed `Permit`. A node of version 6 refuses a signed document with an unknown field, so that would
  have stopped attaching contracts during an upgrade.
