# A node logged an exception when a client disconnected after a fetch

- **Found by:** a model-run test of load on the nodes.
- **Symptom:** `ValueError: negative file descriptor` in the log.
- **Cause:** The node read the TCP state of a socket that the event loop had just closed.
- **Fix:** It skips a closed socket; the end of the connection closes the fetch.
- **Cost:** None.
- **Test:** `tests/unit/api/test_client_liveness.py::test_acknowledgments_of_a_closed_socket_are_not_polled`
- **Failed attempts:** None.
