# A corrupt index omitted records

- **Found by:** a model-run review of the ledger's storage.
- **Symptom:** After a flipped bit in a running node's index, listings, lists of open permits and lookups could lack records until
  the next start.
- **Cause:** A row's checksum is verified only if the index leads to that row, and two majorities may share only one replica.
- **Fix:** Each replica has a copy of each index, and runs each query on both in one transaction. A difference fails
  the query, and is reported as `storage_error`.
- **Cost:** Medians of three runs on a busy machine: 2,000 syncs of 5 records took 1.35 s of CPU time instead of 1.25 s, a listing
  of 250 entries 3.7 ms instead of 1.9 ms, and the ledger was 19% larger. The first start builds the copies.
- **Test:** `tests/unit/ledger/test_only_replica.py::test_running_replica_omits_no_record_from_a_corrupt_index`,
  and for three nodes `tests/simulation/ledger/test_damaged_replicas.py`
- **Failed attempts:** The first version reported every open entry without a row as corruption, also in an intact database
  with a gap. Each listing of that group then failed, and `node backup` did not name `ledger.db`. The start now deletes such
  entries, after SQLite's integrity check has passed (`test_gap_in_an_intact_database_is_no_corruption`). The second had copies
  only at a member's only node. A model-run test then made three nodes omit a record that only two of them had.
