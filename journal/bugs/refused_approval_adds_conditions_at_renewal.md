# A refused approval added its conditions at the next policy version

- **Found by:** a model-run test of request histories.
- **Symptom:** Of two concurrent approvals, the one with a row limit got a conflict. After any `policy apply`, the result was
  refused for that limit.
- **Cause:** The fix for [a rule that dropped conditions](rule_drops_first_officers_conditions.md) merged every stored endorsement
  into every renewal.
- **Fix:** A renewal of officers' decision merges none. An approval that loses closes its endorsement before it reports the
  conflict, and succeeds instead if a renewal already has its conditions.
- **Cost:** One more ledger read per evaluation of an endorsed contract. The refused call's `endorsement` stays in the audit
  trail. A renewal of a rule's decision that reads the endorsement just before its closure, and is recorded after the answer,
  still adds the conditions.
- **Test:** `tests/simulation/alliance/test_refused_approvals.py::test_refused_approval_adds_no_condition`
- **Failed attempts:** None.
