# A CSV list from the console or HTTP matched other accounts than from the client

- **Found by:** model-run tests of the console and of the clients.
- **Symptom:** Spaces beside accounts lost matches, a blank last line made `NOT IN` count 0, and `max(amount)` was 95.00 beside
  10000.00. Semicolons, a missing header and rounded ids were misread or gave raw errors.
- **Cause:** The node had a second, much simpler CSV reader for uploads.
- **Fix:** That reader is deleted. The node's task worker calls the client's reader, with its temporary files in the engine's spill
  directory. This is the one exception to the layers of imports.
- **Cost:** Headers are normalized and decimals are numbers, as from the client. An upload has no channel for the warning about a
  skipped title or footer line, so [one that may be a row is refused](frame_drops_last_row.md).
  See [one reader per format](../one-reader-per-format.md) for the times.
- **Test:** `tests/unit/loading/test_source_equivalence.py::test_uploaded_csv_frame_equals_the_clients_frame_and_a_load`
- **Failed attempts:** None.
