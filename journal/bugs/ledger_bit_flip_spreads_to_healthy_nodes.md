# One flipped bit in a ledger changed the policy on all nodes

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The node released rows under a purpose that no officer had approved, and a replacement spread its policy.
- **Cause:** Stored checksums were never compared with the values, and covered no key, index or vote.
- **Fix:** Schema version 5 has checksums of each row's other columns, and of the other tables. Each read verifies its
  rows, and the key index around an absent key. Each start and backup verifies the whole database. A corrupt record
  gives `storage_error`, and is never returned; other damage fails the start.
- **Cost:** A start takes about 8 s of CPU time per GB of ledger, and the lookup of an absent key 11 µs instead of 3
  (both from the SQL alone, on 300,000 cached rows). The first start rewrites every row. Corruption that 0.4.0 has
  already spread has valid checksums.
- **Test:** `tests/unit/ledger/test_corruption.py`
- **Failed attempts:** None.
