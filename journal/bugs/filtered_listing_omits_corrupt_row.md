# A filtered listing omitted a row whose subject or key was corrupt

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** At a member with one node, an audit search lacked a release, and the node reported no error.
- **Cause:** SQLite filtered on the corrupt column before the row's checksum was verified.
- **Fix:** The filter rejects only intact rows, so the listing fails with `storage_error`. With several nodes, a search
  by a partial key component, such as an abbreviated contract id, relies on the peers instead.
- **Cost:** One checksum for each row that the index matches and the filter rejects: about 10 µs on a busy machine.
- **Test:** `tests/unit/ledger/test_only_replica.py::test_running_replica_omits_no_record_from_a_corrupt_index`
- **Failed attempts:** Verifying in every search took 21 ms instead of 4 ms for 2,000 rejected rows, on the event loop.
