# With over 30 unanswered notifications, a retry took over 60 s

- **Found by:** a model-run review of the known issues.
- **Symptom:** With 60 notifications, each was repeated only every two minutes.
- **Cause:** A receiver that did not respond got one retry every 2 s.
- **Fix:** After a timeout without any response, retries start every 0.2 s, as for a receiver that rejects them. The first response ends that.
- **Cost:** A receiver that hangs has up to 75 open retries from one node instead of 8. The bound of five a second stays, so that a backlog cannot keep a receiver down.
- **Test:** `tests/simulation/alliance/test_webhook_retries.py`
