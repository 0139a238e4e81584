# A load whose reply was lost failed although it had committed

- **Found by:** a model-run review of the known issues.
- **Symptom:** `load_table` raised `TimeoutError` after 30 s, while the nodes were healthy and the table had the rows.
- **Cause:** The client repeated the commit only after an error or a silent probe. A reply that was dropped on an open connection, or a commit of over 30 s, caused neither.
- **Fix:** After a timeout, the client lists the tables. If a node answers, it repeats the commit with the same request id and twice the timeout. It starts no repetition after an hour.
- **Cost:** A load can outlast the client's `timeout_seconds`, and fails 3 s later when no node answers. That case [has no fix](../limits/durability.md#a-failed-load), and its error says that the outcome is unknown.
- **Test:** `test_load_whose_reply_is_lost_succeeds_once` in `tests/integration/api/test_unanswered_requests.py`.
- **Rejected:** A timeout of an hour would make every load hang that long during an outage.
