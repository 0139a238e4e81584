# With one URL, `fetch_result` of a pending run reported a stalled download

- **Found by:** a model-run test of the answers.
- **Symptom:** A `TimeoutError` about a stalled download, instead of a `RunPendingError` that names who must approve.
- **Cause:** `RunPendingError` is a `TimeoutError`, and each of those counted as a stall.
- **Fix:** The node's own answer is no stall. It costs nothing.
- **Test:** `tests/integration/api/test_unanswered_requests.py`.
