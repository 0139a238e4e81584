# A corrupt index omitted records at a member with one node

- **Found by:** a model-run review of the ledger's storage.
- **Symptom:** After a flipped bit in a running node's index, listings, lists of open permits and lookups could lack records until
  the next start.
- **Cause:** A row's checksum is verified only if the index leads to that row, and no peer's matches are merged in.
- **Fix:** A member's only replica has a copy of each index, and runs each query on both in one transaction. A difference fails
  the query, and is reported as `storage_error`.
- **Cost:** Only at members with one node, in one run each: a listing of 250 entries took 2.1 ms instead of 0.9 ms, and a ledger
  of 10,000 records was 15% larger. The first start builds the copies.
- **Test:** `tests/unit/ledger/test_only_replica.py::test_running_replica_omits_no_record_from_a_corrupt_index`,
  and for three nodes `tests/simulation/ledger/test_damaged_replicas.py`
- **Failed attempts:** The first version reported every open entry without a row as corruption, also in an intact database
  with a gap. Each listing of that group then failed, and `node backup` did not name `ledger.db`. The start now deletes such
  entries, after SQLite's integrity check has passed (`test_gap_in_an_intact_database_is_no_corruption`).
