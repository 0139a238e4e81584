# Open pages contradicted a later revocation or reinstatement

- **Found by:** a model-run test of the console.
- **Symptom:** A result stayed "Ready", and a reinstated scope was still described as stopped.
- **Cause:** Nothing updated either notice.
- **Fix:** A ready run's status is polled, and a reinstatement removes the notice. A download that is refused after its
  page was left opens a dialog.
- **Cost:** An open result asks its approvers for their state every 15 s.
- **Test:** `tests/integration/console/test_open_results.py::test_open_result_shows_a_later_revocation`,
  `tests/integration/console/test_changing_state.py::test_revocation_page_reports_a_lost_reply_and_a_reinstatement`
- **Failed attempts:** None.
