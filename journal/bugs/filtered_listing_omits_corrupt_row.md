# A filtered listing omitted a row whose subject or key was corrupt

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** At a member with one node, an audit search lacked a release, and the node reported no error.
- **Cause:** SQLite filtered on the corrupt column before the row's checksum was verified.
- **Fix:** The filter rejects only intact rows, so the listing fails with `storage_error`.
- **Cost:** One checksum for each row that the index matches and the filter rejects: about 10 µs on a busy machine.
  A search by an abbreviated id among 2,000 rows blocks the event loop for 15.7 ms instead of 1.9 ms (medians of three runs).
- **Test:** `tests/unit/ledger/test_only_replica.py::test_running_replica_omits_no_record_from_a_corrupt_index`,
  `tests/unit/ledger/test_corruption.py::test_search_by_a_partial_key_component_omits_no_corrupt_row`
- **Failed attempts:** To save that time, such a search first relied on the peers. But two majorities may share only the damaged replica.
