# New backups had purged values for an hour after the upgrade

- **Found by:** a model-run test of upgrades.
- **Symptom:** One node was down while node 0 was upgraded. 30 s after `upgrade finalize`, all five nodes were ready without a note, and each new backup had a purged card number in `archive/`.
- **Cause:** The archive's redaction needs every node. After a failure, the archiver waited for its hourly check.
- **Fix:** The pass repeats a failed write every 5 s, and continues where it was. `consentry health` has a note until the node's manifests are redacted.
- **Cost:** While a node is down during that one pass, node 0 sends one archive file to the others every 5 s. It archives nothing meanwhile, which needs every node anyway.
- **Test:** `tests/simulation/tables/test_purged_bounds.py`, with `node_is_down`
- **Remains:** A node deletes the replaced files after its note has ended, with a pause of 10 ms for each. A pass that lacks an intact copy of a file still waits for the hourly check.
- **Rejected, by reasoning:** A shorter interval of the archiver would also repeat its scans of the ledger.
