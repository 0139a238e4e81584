# The console reported a revocation as failed that had taken effect

- **Found by:** a model-run test of the console.
- **Symptom:** It said "The request failed" after an outage.
- **Cause:** It did not tell a missing answer from a refusal.
- **Fix:** For a change without an answer, it says that the outcome is unknown.
- **Cost:** None.
- **Test:**
  `tests/integration/console/test_changing_state.py::test_revocation_page_reports_a_lost_reply_and_a_reinstatement`
- **Failed attempts:** None.
