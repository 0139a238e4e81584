# The SQL driver submitted a statement in order to cancel it

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** `execute` timed out while the node was down. When it returned within 30 s, the run appeared, and another bank released rows for it in 3 of 8 trials.
- **Cause:** The cancellation found the run by repeating the submission with its idempotency key.
- **Fix:** It only reads: the run's id follows from the member, the user and the key, and the driver looks it up twice a second.
- **Cost:** Up to six reads a second for 30 s, after a submission without an answer. A submission that takes effect later than that, or after the process exits, is not cancelled.
- **Test:** `tests/integration/api/test_unanswered_requests.py::test_driver_never_submits_in_order_to_cancel`. The older test of the cancellation passed only through the repetition, and now sends the late copy itself.
- **Not built:** An invalid contract with the same key and request id would bar a late copy for good. It would have to read the run's id from an error's text.
