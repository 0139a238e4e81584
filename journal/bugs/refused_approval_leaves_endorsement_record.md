# A refused concurrent approval left an `endorsement` audit record

- **Found by:** a model-run review of the fix for [refused approvals](refused_approval_adds_conditions_at_renewal.md).
- **Symptom:** The audit trail lists an approval and its conditions, although its officer got a conflict.
- **Cause:** The endorsement is stored before the decision is known, and the audit trail ignores its closure.
- **Fix:** The node stores the refusal before it answers. The trail then lists the record as a `void_endorsement`, and an export has
  the refusal as evidence.
- **Cost:** One append per such refusal, and one ledger read per batch of an audit search that contains endorsements.
- **Test:** `tests/simulation/alliance/test_refused_approvals.py::test_refused_approval_leaves_no_endorsement_in_the_audit_trail`
- **Failed attempts:** Using the endorsement's closure was rejected: a renewal may already have its conditions, and the approval
  then succeeds. Omitting the record was rejected, since the trail loses no record.
