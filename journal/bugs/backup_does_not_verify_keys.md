# A backup succeeded with a corrupt key or certificate (partly open)

- **Found by:** a model-run review of the backup.
- **Symptom:** `node backup` exited with 0, and no node could use the copy.
- **Cause:** It verified only the ledger and the files that the ledger lists.
- **Fix:** Backup and restore verify each authority's signature, the node's certificate and private key, and the signing key
  against the roster. A new `secrets.json` has a checksum, and the storage key must decrypt a stored result, if there is one. Each
  single bit of the three files was flipped: all but 90, which changed an address in `roster.json`, were reported or changed no
  value. Still open: nothing verifies the storage key of a directory from before 0.5.0 that stores no result.
- **Cost:** `secrets.json` gains an optional field. A node with a wrong checksum does not start.
- **Test:** `tests/unit/node/test_backup.py` (one expected failure in `test_backup_of_a_corrupt_secret_fails`)
- **Failed attempts:** None.
