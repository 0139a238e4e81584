# A contract that returned to review sent no notification

- **Found by:** a model-run test of the clients.
- **Symptom:** After its first run was cancelled, a contract's next run was in the inbox without a `review_pending`.
- **Cause:** The notification's key had only the event and its data, so it equaled the closed key of the first.
- **Fix:** The key includes the run's id. The message is unchanged.
- **Cost:** Each run that waits for one contract's review sends a notification. Sending only when no other review is open would lose one whenever that review is about to be closed.
- **Test:** `tests/integration/api/test_webhook_delivery.py`, `test_contract_that_returns_to_review_is_posted_again`.
