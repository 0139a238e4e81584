# A refused deletion or undo was applied when a paused node resumed

- **Found by:** a model-run test of table changes.
- **Symptom:** Rows that were loaded after the refusal disappeared.
- **Cause:** The catalog recorded a change id only on success, so the late copy ran its checks again on the new table.
- **Fix:** The copies of a request agree on the result of its checks before any of them writes (`ledger/requests.py`).
  The client also names the snapshot that the change is based on.
- **Cost:** One more Paxos round and one more ledger record per request; time not measured.
- **Test:** `tests/integration/api/test_request_outcomes.py::test_copies_of_a_request_have_one_outcome`,
  `tests/simulation/tables/test_late_changes.py::test_late_edit_passes_later_appends_only_if_it_keeps_their_rows`
- **Failed attempts:** None.
