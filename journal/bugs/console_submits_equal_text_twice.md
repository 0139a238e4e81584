# Equal text started a second run after a failed submission

- **Found by:** a model-run test of the console.
- **Symptom:** Typing and deleting a space was enough.
- **Cause:** Each edit drew a new idempotency key.
- **Fix:** The key is a digest of the text and of a nonce, which changes only after a confirmed submission.
- **Cost:** None.
- **Test:** `tests/integration/console/test_changing_state.py::test_equal_text_starts_one_run_after_a_lost_reply`
- **Failed attempts:** None.
