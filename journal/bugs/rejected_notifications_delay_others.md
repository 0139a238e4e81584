# Rejected notifications delayed all later ones

- **Found by:** a model-run test of the clients.
- **Symptom:** After a receiver rejected 30 notifications, no other was posted for 180 s.
- **Cause:** One queue per webhook slept through a shared backoff of up to 60 s, with new notifications behind the failed ones.
- **Fix:** Each notification has its own backoff. First posts have their own queue, with four at once. Retries go in order of fewest failures.
- **Cost:** A failing receiver gets each first post, and up to five retries a second from each node.
- **Test:** `tests/integration/api/test_webhook_delivery.py`, `test_rejected_notifications_delay_no_other`.
