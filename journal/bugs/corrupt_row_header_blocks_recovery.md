# A corrupt row header at one of three nodes blocked a peer's recovery

- **Found by:** a model-run review of the ledger's storage.
- **Symptom:** A node that started without that record waited until the damaged node was replaced, although the third node had it.
- **Cause:** The row failed the whole page of the log listing.
- **Fix:** The listing takes the row's key from its locator, which the key index must confirm. The caller passes the row only if
  it holds a record with that key and checksum. It still waits otherwise, since skipping the row could hide an acknowledged
  record.
- **Cost:** Not measured.
- **Test:** `tests/simulation/ledger/test_lagging_replicas.py::test_node_recovers_beside_a_corrupt_row_header`
- **Failed attempts:** None.
