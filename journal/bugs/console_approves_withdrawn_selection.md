# A bulk approval included contracts that had left the inbox

- **Found by:** a model-run test of the console.
- **Symptom:** Two rows were ticked, the button said "Approve 4", and a withdrawn contract was approved.
- **Cause:** Nothing removed a contract from the selection.
- **Fix:** Each reload deselects those that are not pending, and each contract's state is read just before its decision.
- **Cost:** One more request per decision.
- **Test:** `tests/integration/console/test_changing_state.py::test_withdrawn_contract_leaves_the_selection`
- **Failed attempts:** None.
