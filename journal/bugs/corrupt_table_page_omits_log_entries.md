# A corrupt table page omitted entries from a replica's log

- **Found by:** a model-run test that flipped bits in a running store.
- **Symptom:** `list_log`, from which peers copy records, was wrong without an error after 6 of 4,620 flips.
  `list_open_rows` raised `TypeError` after 26.
- **Cause:** Both scanned one B-tree. No checksum covers a page's cell count or a group's name in `open_records`.
- **Fix:** Both compare with a second B-tree, and report `storage_error`. After 2,500 flips, neither had a wrong result or another error.
- **Cost:** An index on `sequence`, which made a ledger of 2,000 records 2.4% larger. 1,000 log entries took 12.0 ms of CPU time
  instead of 6.1 ms (medians of three runs on a busy machine).
- **Test:** `test_running_replica_omits_no_record_from_a_corrupt_index[log]` and
  `test_group_name_of_a_corrupt_type_is_reported_as_corruption` in `tests/unit/ledger/test_only_replica.py`
- **Failed attempts:** None.
