# One `create_token` call created two tokens

- **Found by:** a model-run test of the clients.
- **Symptom:** A token that nobody had seen stayed valid after the returned one was revoked.
- **Cause:** Each copy drew its own secret.
- **Fix:** The copies agree on a random salt. The secret is its HMAC under the caller's bearer token, so the ledger
  holds no secret.
- **Cost:** One more Paxos round and one more ledger record per request; time not measured.
- **Test:** `tests/integration/api/test_request_outcomes.py::test_copies_return_one_token_whose_secret_is_on_no_disk`
- **Failed attempts:** None.
