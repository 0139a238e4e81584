# `node backup` succeeded without parts that its ledger listed

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A node was stopped just after a load that it had missed. A member that was restored from its backup could
  not read the table.
- **Cause:** The backup copied whatever files existed, and a stop cancelled the copies under way.
- **Fix:** A stopping node first fetches the files that it still lacks, for up to 10 s. The backup verifies its copy of
  each part, result and archive file against its ledger, and exits with 1 if one is missing or corrupt. `restore`
  accepts such a copy with a warning.
- **Cost:** Backups and restores read every file once more; not measured.
- **Test:** `tests/unit/node/test_backup.py`,
  `tests/simulation/tables/test_restoring.py::test_stopping_node_fetches_a_blob_that_it_has_missed`
- **Failed attempts:** Comparing files only with the ledger's open blob records missed a node that
  [lacked those records too](backup_with_missing_manifest_disables_all_tables.md).
