# A node with `storage_error` kept purged and revoked data

- **Found by:** a model-run test of disk faults.
- **Symptom:** Its disk still had the purged part, the retained cells and the result.
- **Cause:** Deletions follow the local replica, which stored nothing after a failed sync.
- **Fix:** Such a replica follows its peers in memory, and acknowledges nothing. Callers avoid the node. It exits once
  it holds 50,000 changes, and deletes the rest at its next start.
- **Cost:** That exit.
- **Test:** `tests/simulation/tables/test_restoring.py::test_node_with_a_failed_sync_still_removes_deleted_blobs`,
  `tests/simulation/ledger/test_health.py::test_replica_with_a_failed_sync_acknowledges_nothing_and_stops_when_full`
- **Failed attempts:** None.
