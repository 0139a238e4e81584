# Concurrent asyncio streams deadlocked at a failover

- **Found by:** a model-run test of the clients.
- **Symptom:** None of 96 streams finished after their node was paused.
- **Cause:** Their readers occupied asyncio's default executor, which the lookup of the next node's name needed.
- **Fix:** Blocking work of the client runs on threads of its own.
- **Cost:** One thread start per batch; not measured.
- **Test:** `tests/unit/api/test_client_liveness.py::test_waiting_stream_occupies_no_thread_of_the_default_executor`
- **Failed attempts:** None.
