# A call hung if only its connection lost its packets

- **Found by:** a model-run test of request histories under faults.
- **Symptom:** `fetch_result` did not return, although all nodes were ready.
- **Cause:** The client's probes succeeded on another connection.
- **Fix:** The client's sockets have TCP keepalives, and fail after 15 s without an acknowledgment. The request is then
  repeated.
- **Cost:** One packet per 5 s on each idle connection.
- **Test:** `tests/unit/api/test_client_liveness.py::test_request_is_repeated_when_only_its_connection_is_dropped`
- **Failed attempts:** None.
