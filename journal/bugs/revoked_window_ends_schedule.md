# Revoking one window ended its schedule

- **Found by:** a model-run reading of the code, then reproduced on real nodes.
- **Symptom:** an owner revoked the contract of one unfinished window. The schedule ended as `refused`, while the standing contract read `approved`. A rule that matched only one window had the same path.
- **Cause:** any window with the reason `revoked` ended the schedule.
- **Fix:** after such a window the requester asks the approvers about the standing contract, and ends the schedule only if one refuses it. A refusal that names the standing contract or a restore still ends it at once.
- **Cost:** one request per approver and node after a revoked window. If the approver is silent or runs release 0.6.0, the next window's refusal ends the schedule.
  With an approver of release 0.6.0, a schedule that attaches a run [ends at any revoked window](old_approver_revocation_keeps_schedule.md).
- **Test:** `tests/simulation/alliance/test_window_revocations.py`.
