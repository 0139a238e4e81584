# A node omitted a webhook that was just added

- **Found by:** a model-run test of the known issues.
- **Symptom:** A revocation at another node, right after `webhook add`, was never posted.
- **Cause:** The outbox read the webhooks from the local replica, which lags.
- **Fix:** A node trusts a majority read of the list for 2 s from its start, and `webhook add` waits as long. A revocation reads the list only for its acknowledgment, after it is recorded, and again at each try.
- **Cost:** `webhook add` takes 2 s. An outcome, a review or an acknowledgment waits for one majority read if its node has made none for 2 s. Nodes of 0.6.0 can still omit a new webhook.
- **Test:** `tests/integration/api/test_webhook_delivery.py`, and `tests/unit/consent/test_webhook_list.py`.
