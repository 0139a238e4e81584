# A short contract id was resolved by a scan of all contracts

- **Found by:** a model's reading of all ledger listings.
- **Symptom:** None was measured. By the code, a revocation by a short id first blocked each replica for a scan of all unarchived contracts.
- **Cause:** The query used the index by kind and time, and filtered by the key.
- **Fix:** The key index starts with the digest, so the query reads one range of it. Listings of open records also gained a key prefix, pages and a count.
- **Cost:** `ListOpen` has an optional prefix. A replica of 0.6.0 ignores it and sends the whole group, which the coordinator filters.
- **Test:** `tests/unit/ledger/test_open_listings.py` counts SQLite's instructions at one and ten times the records.
- **Failed attempts:** None.
