# A revoked schedule read `active` until its next window

- **Found by:** a model-run trial of the tutorials.
- **Symptom:** A daily monitor was revoked between two windows. `list_schedules` read `active` for up to a day, and `iter_runs` waited as long.
- **Cause:** A schedule learned of a refusal only from the outcomes of its runs.
- **Fix:** The requester asks the approvers (`PreviewApprovals`) when it lists schedules, when an approver notifies it, and every minute while the next
  window is over 10 s away. A final refusal ends the schedule. One that a policy has not made final yet reads `suspended`.
- **Cost:** A listing waits up to 2 s for a silent approver, as a listing of runs does. An approver of version 6 counts as silent.
- **Test:** `test_revocation_ends_a_schedule_between_its_windows` and `test_schedule_is_suspended_while_a_policy_refuses_it`.
- **Failed attempts:** None. Recording a policy's refusal at each check was rejected: a mistaken policy would end every daily monitor within a minute,
  although an officer can restore it until the next run.
