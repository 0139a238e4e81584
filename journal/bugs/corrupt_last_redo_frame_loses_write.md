# A corrupt last frame of the redo log lost a write at a member with one node

- **Found by:** a model-run review of the ledger's storage.
- **Symptom:** After a crash and one flipped bit, the node started without its last acknowledged write, and reported nothing.
- **Cause:** No later frame proves that the last one was synced, so the replay took it for a torn write.
- **Fix:** A member's only replica writes each frame twice, in separate blocks and with one sync. The replay uses the first intact
  copy, so damage to one block loses nothing. Logs with single frames replay unchanged.
- **Cost:** Only at members with one node: twice the bytes in the redo log, and twice the checkpoints. Together with the index
  copies, 2,000 syncs of 5 records took 1.00 s of CPU time instead of 0.73 s (one run each).
- **Test:** `tests/unit/ledger/test_only_replica.py::test_damage_to_any_block_of_the_redo_log_loses_no_write`,
  and for three nodes `tests/simulation/ledger/test_damaged_replicas.py`
- **Failed attempts:** None.
