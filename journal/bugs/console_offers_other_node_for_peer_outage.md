# The console offered another node when another member was down

- **Found by:** a model-run test of the console.
- **Symptom:** The links could not help.
- **Cause:** Every `unavailable` error had them.
- **Fix:** They appear only if the node is unreachable or not ready.
- **Cost:** None.
- **Test:**
  `tests/integration/console/test_changing_state.py::test_other_nodes_are_not_offered_for_another_members_outage`
- **Failed attempts:** None.
