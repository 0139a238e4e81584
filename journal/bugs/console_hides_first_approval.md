# The second officer did not see the first one's approval or conditions

- **Found by:** a model-run test of the console.
- **Symptom:** The inbox was unchanged, and the contract showed no condition.
- **Cause:** A contract's description had only the conditions of a final decision.
- **Fix:** It includes those of the approvals so far, and the inbox names their officers.
- **Cost:** None.
- **Test:**
  `tests/integration/console/test_changing_state.py::test_second_officer_sees_the_first_approval_and_its_condition`
- **Failed attempts:** None.
