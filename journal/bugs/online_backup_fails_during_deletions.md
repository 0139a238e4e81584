# An online backup failed if the node deleted a result or part meanwhile

- **Found by:** a model-run test of the operator's tools. 3 of 16 backups under load failed.
- **Cause:** A blob that was stored after the first pass over the files and deleted before the second was live in the ledger's copy. The 10 s for blobs in transit
  also included the hashing of all others.
- **Fix:** If a blob is missing, the backup reads its deletion record from a later, temporary copy of the ledger. It adds that of a result to the backup, so
  that a restore accepts it too. For a deleted part it copies the ledger again, since the tables have changed. It waits for the remaining blobs before it hashes any.
- **Cost:** Up to two temporary copies of the ledger, only if a blob is missing.
- **Test:** `tests/unit/node/test_online_backup.py`. The earlier expected failure never ran an online backup, because its own process held the lock.
- **Failed attempts:** The temporary copy has no archive, so the lookup of a record that it lacked ended the wait for a blob in transit. Rejected: only repeating
  the ledger's copy, which never ends if short-lived results outpace the copy of a large ledger.
