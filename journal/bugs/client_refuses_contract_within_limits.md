# The client could not submit a contract within the limits

- **Found by:** a model-run test of the clients.
- **Symptom:** A file of 184 KB with 9,000 timestamps "exceeded 256 KB".
- **Cause:** The client sent it as JSON, with quotes and type tags.
- **Fix:** If JSON would exceed a limit, the client sends YAML without those that it does not need.
- **Cost:** The client parses its own request once more.
- **Test:** `tests/unit/api/test_client_liveness.py::test_contract_within_the_limits_is_submitted`
- **Failed attempts:** None.
