# Notifications that timed out delayed new ones

- **Found by:** a model-run test of the separate queue for retries.
- **Symptom:** Behind 30 notifications that the receiver left unanswered, a new one arrived after 109 s.
- **Cause:** Four workers sent first posts in order, and each waited 15 s for a response. After a restart, the whole backlog counts as first posts.
- **Fix:** After 2 s without any response from the receiver, a worker leaves its post running and starts the next. While one of its posts hangs, it takes the newest notification.
- **Cost:** A silent receiver has up to 40 open requests from one node, instead of 5. It gets one retry per 2 s, so with over 30 hanging notifications a retry can take longer than 60 s.
- **Test:** `test_unanswered_notifications_delay_no_other` in `tests/integration/api/test_webhook_delivery.py`
- **Rejected, by reasoning:** Unlimited concurrency makes a backlog time out at a slow receiver that serves one request at a time. A queue per event type helps only if the type decides what hangs.
