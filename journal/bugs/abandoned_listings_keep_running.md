# A listing kept running after its client had moved to another node

- **Found by:** a model-run test of the control plane's limits.
- **Symptom:** One slow page of contracts occupied two of three nodes, since the client repeated it at the next node while the first went on.
- **Cause:** No API handler noticed that its connection was lost.
- **Fix:** A `GET` that returns a page is cancelled with its connection. Other handlers still run to their end, since a cancellation between two writes would be a new interleaving.
- **Cost:** Two tasks per listing.
- **Test:** `tests/unit/api/test_abandoned_requests.py`
- **Failed attempts:** None.
