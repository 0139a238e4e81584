# One officer of two dropped a rule's conditions by making it reject

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** After a change from `review` with `max_result_rows` to `reject`, a contract with `2026-2-1 0:00:00` went
  to review without that condition.
- **Cause:** The comparison of policies assumed that `reject` always rejects, but a parameter with an unknown reading
  means review. A one-digit hour was unknown.
- **Fix:** That change counts as loosening if the rule had conditions and reads parameters. A one-digit hour is read.
- **Cost:** Such a change needs both officers.
- **Test:** `tests/unit/policy/test_conditions.py::test_reject_action_loosens_if_a_review_can_lose_conditions`
- **Failed attempts:** None.
