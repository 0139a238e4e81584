# A refused approval added its conditions to a concurrent renewal of a rule's decision

- **Found by:** a model-run review of the fix for [refused approvals](refused_approval_adds_conditions_at_renewal.md).
- **Symptom:** The officer gets a conflict, but the contract has that approval's row limit afterwards.
- **Cause:** The renewal reads the endorsement before its closure, and is recorded after the officer's answer.
- **Fix:** After the closure, if a renewal is due, the officer's node proposes a copy of the latest decision under the renewal's
  key. If the copy wins, the renewal evaluates again and reads the closure. If the renewal wins with the conditions, the approval succeeds.
- **Cost:** In that race, the audit trail has one more automatic re-evaluation.
- **Test:** `tests/simulation/alliance/test_refused_approvals.py::test_refused_approval_adds_no_condition_to_a_concurrent_renewal`
- **Failed attempts:** None.
