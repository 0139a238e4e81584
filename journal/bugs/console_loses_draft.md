# The console lost or overwrote a draft

- **Found by:** a model-run test of the console.
- **Symptom:** It was missing at another node, or replaced by the text of an earlier submission.
- **Cause:** Only the editor's own link carried it, a token link replaced that URL, and a late reply stored the
  submitted text.
- **Fix:** Each link to another node carries an unsubmitted draft, which is stored before the sign-in. A reply leaves
  the current text.
- **Cost:** The browser's history may keep the draft from any page.
- **Test:**
  `tests/integration/console/test_changing_state.py::test_draft_follows_from_another_page_and_through_a_token_link`,
  `tests/integration/console/test_changing_state.py::test_late_reply_to_a_submission_keeps_the_next_draft`
- **Failed attempts:** None.
