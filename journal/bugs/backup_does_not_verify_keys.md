# A backup succeeded with a corrupt key or certificate (partly open)

- **Found by:** a model-run review of the backup.
- **Symptom:** `node backup` exited with 0, and no node could use the copy.
- **Cause:** It verified only the ledger and the files that the ledger lists.
- **Fix:** Backup and restore verify each authority's signature, the node's certificate and private key, and the signing key
  against the roster. A new `secrets.json` has a checksum, and the storage key must decrypt a stored result, if there is one. Each
  single bit of the three files was flipped: all but 90, which changed an address in `roster.json`, were reported or changed no
  value. A node adds the checksum to a file from before 0.5.0 when it starts. Before that start, a directory that stores no result has nothing
  that depends on the storage key, so [no check can tell](../limits/data-of-earlier-releases.md) a changed key from the original.
- **Cost:** `secrets.json` gains an optional field. A node with a wrong checksum does not start.
- **Test:** `tests/unit/node/test_backup.py` (one expected failure in `test_backup_of_a_corrupt_secret_fails`), and
  `tests/integration/operations/test_recovery.py::test_backup_verifies_an_old_storage_key_once_the_node_has_started`
- **Failed attempts:** None.
