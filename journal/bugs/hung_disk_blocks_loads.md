# One hung disk failed every load

- **Found by:** a model-run test of disk faults.
- **Symptom:** Each load timed out, and the node stayed `ready`.
- **Cause:** Slow syncs leave the event loop, so the node answered pings, and nothing measured the age of a sync.
- **Fix:** A node whose ledger sync is over 2 s old, or has failed, reports that it is impaired, so peers and clients
  use the next node. After 10 s it reports `storage_error`.
- **Cost:** None.
- **Test:** `tests/simulation/ledger/test_health.py::test_node_with_a_hung_sync_is_impaired_until_it_ends`
- **Failed attempts:** None.
