# A filtered listing omitted a row whose subject or key was corrupt

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** At a member with one node, an audit search lacked a release, and the node reported no error.
- **Cause:** SQLite filtered on the corrupt column before the row's checksum was verified.
- **Fix:** At a member's only node, the filter rejects only intact rows, so the listing fails with `storage_error`.
- **Cost:** One checksum for each row that the index matches and the filter rejects. Not measured.
- **Test:** `tests/unit/ledger/test_only_replica.py::test_running_replica_omits_no_record_from_a_corrupt_index`
- **Failed attempts:** None.
