# The SQL driver's timeout omitted the submission

- **Found by:** a model-run test of the clients.
- **Symptom:** With `timeout_seconds=3` and two of three nodes paused for 15 s, `execute` blocked for 15 s, and its run then released data.
- **Cause:** The clock started after `submit`, and the cancellation had the client's 30 s too. A frame's upload likewise ignored the timeout of `submit`.
- **Fix:** One deadline covers the submission and the result. A thread cancels the run, which it finds by the submission's idempotency key, and `execute` waits for it for at most 2 s.
- **Cost:** That thread repeats an unanswered submission for up to 30 s, as `execute` did before, so it can start the run that it then cancels. If no node answers by then, or the process exits, a late submission is not cancelled.
- **Test:** `tests/integration/api/test_unanswered_requests.py`.
- **Since then:** The thread [no longer repeats the submission](driver_submits_in_order_to_cancel.md).
