# A long download could not fail over

- **Found by:** a model-run test of the clients.
- **Symptom:** It timed out while the next node repeated the bytes that had already arrived.
- **Cause:** Skipping those bytes counted as one wait for data.
- **Fix:** Each skipped chunk restarts the wait.
- **Cost:** None.
- **Test:** `tests/unit/api/test_client_liveness.py::test_repeated_bytes_after_a_failover_count_as_progress`
- **Failed attempts:** None.
