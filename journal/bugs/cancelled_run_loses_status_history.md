# A cancelled run lost its events

- **Found by:** a model-run test of concurrent requests.
- **Symptom:** Its status had no `approved` or `executing` event.
- **Cause:** The cancellation recorded only its own event.
- **Fix:** It first asks the driver for the others.
- **Cost:** A cancellation waits up to 0.5 s for a silent driver, whose events are then lost.
- **Test:** `tests/simulation/alliance/test_withdrawals.py::test_cancellation_at_another_node_stops_the_job`
- **Failed attempts:** None.
