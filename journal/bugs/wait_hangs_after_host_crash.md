# `wait` never returned after its node's host had crashed

- **Found by:** a model-run test of the clients.
- **Symptom:** It still waited 100 s after the run was ready.
- **Cause:** No reset ended the connection, and the client starts no second attempt at a node while one is pending.
- **Fix:** The client's sockets have TCP keepalives, and fail after 15 s without an acknowledgment. The request is then
  repeated.
- **Cost:** One packet per 5 s on each idle connection.
- **Test:** `tests/unit/api/test_client_liveness.py::test_request_is_repeated_when_only_its_connection_is_dropped`
- **Failed attempts:** None.
