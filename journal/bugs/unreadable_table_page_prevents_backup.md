# An unreadable table page of the ledger prevented the backup

- **Found by:** a model-run test that flipped bits in `ledger.db`.
- **Symptom:** The rebuild fails with "database disk image is malformed". A member with one node must restore an earlier backup,
  although the records on the other pages are intact.
- **Cause:** `salvage_records` reads `records` in one scan, which SQLite aborts at that page.
- **Fix:** The rebuild looks up each sequence that the table or the key index lists. If some are missing, it makes each page of a
  temporary copy the table's root in turn, which reaches the children of an unreadable interior page. Only listed sequences with valid
  checksums count, so a freed page revives no record. An unreadable frame id is recovered from the redo files.
- **Limit:** The first page holds the schema, without which SQLite opens nothing.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_ledger_with_an_unreadable_table_page_is_rebuilt`, and
  `test_zeroed_page_loses_only_the_records_on_it`, which zeroes each page after the first.
- **Failed attempts:** None. Rejected: bisecting ranges of sequences, which loses every record if the root page is unreadable.
