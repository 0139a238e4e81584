# An officer's approval of a rule-approved contract was not audited

- **Found by:** a model-run check of clients' requests against the promises.
- **Symptom:** `approve` succeeded, but no audit record had the officer's name. The same held after other officers' decision.
- **Cause:** Only the approval of an undecided contract stored an endorsement.
- **Fix:** It stores one per officer and set of conditions, together with its closure, so that it affects no decision. The
  refusals of such an approval are part of the checks that all copies of the request agree on.
- **Cost:** One decided write per such approval.
- **Test:** `tests/simulation/alliance/test_refused_approvals.py::test_approval_of_a_rule_approved_contract_is_audited_once_unless_refused`
- **Failed attempts:** The first version had no closure. A renewal would then have applied its `min_group_size` to all tables.
