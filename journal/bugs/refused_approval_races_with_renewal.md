# Open: a refused approval adds its conditions to a concurrent renewal of a rule's decision

- **Found by:** a model-run review of the fix for [refused approvals](refused_approval_adds_conditions_at_renewal.md).
- **Symptom:** The officer gets a conflict, but the contract has that approval's row limit afterwards.
- **Cause:** The renewal reads the endorsement before its closure, and is recorded after the officer's answer.
- **Fix:** None.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_refused_approvals.py::test_refused_approval_adds_no_condition_to_a_concurrent_renewal`,
  an expected failure
- **Failed attempts:** No fix was tried.
