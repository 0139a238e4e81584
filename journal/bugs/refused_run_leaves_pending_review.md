# A run that one owner rejected stayed pending at another

- **Found by:** a model-run test of request histories.
- **Symptom:** About half of 40 refused runs were still pending after 45 s.
- **Cause:** The driver withdrew only the reviews whose replies it had received.
- **Fix:** It notifies every approver that has not approved. A withdrawal is stored even if it overtakes the proposal.
- **Cost:** One small record at each such approver for a refused run.
- **Test:** `tests/simulation/alliance/test_withdrawals.py::test_review_of_a_cancelled_run_is_withdrawn`
- **Failed attempts:** None.
