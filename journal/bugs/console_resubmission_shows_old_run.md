# The console answered a new submission with an old run

- **Found by:** a model-run test of the console.
- **Symptom:** A draft was submitted at another node. Back at the first node, the same text returned that run, without a later load.
- **Cause:** Both origins kept the draft's nonce, and only the one that saw the confirmation renewed it.
- **Fix:** An origin renews its nonce when a link passes the draft to another node.
- **Cost:** Whoever follows that link after a lost reply, and returns without submitting, can start a second run.
- **Test:** `tests/integration/console/test_changing_state.py::test_draft_that_was_submitted_at_another_node_starts_a_new_run`
- **Failed attempts:** None.
