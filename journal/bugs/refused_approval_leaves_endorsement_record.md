# Open: a refused concurrent approval leaves an `endorsement` audit record

- **Found by:** a model-run review of the fix for [refused approvals](refused_approval_adds_conditions_at_renewal.md).
- **Symptom:** The audit trail lists an approval and its conditions, although its officer got a conflict.
- **Cause:** The endorsement is stored before the decision is known, and the audit trail ignores its closure.
- **Fix:** None.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_refused_approvals.py::test_refused_approval_leaves_no_endorsement_in_the_audit_trail`,
  an expected failure
- **Failed attempts:** No fix was tried.
