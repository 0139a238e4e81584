# One broken connection failed a fetch

- **Found by:** a model-run test of the clients.
- **Symptom:** `InvalidRequestError: fetch_id ... was already used`, without a failover.
- **Cause:** aiohttp repeats a GET by itself, with the same `fetch_id`, and the node took that for a mistake.
- **Fix:** A repeated `fetch_id` is answered with `unavailable`, so the client and the console retry with a new one.
- **Cost:** None.
- **Test:** `tests/integration/api/test_request_outcomes.py::test_repeated_fetch_id_is_a_retryable_error`
- **Failed attempts:** None.
