# A precondition of an approver without rows was never evaluated

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** The approval showed a false precondition, and the rows were delivered.
- **Cause:** A precondition counts the evaluating member's rows, and that member had none.
- **Fix:** Such an approval is refused, and a stored one ends at its next permit. A rule's preconditions are not
  recorded where the member has no rows.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_conditions.py::test_precondition_of_an_approver_without_rows_is_refused`
- **Failed attempts:** None.
