# An unreadable table page of the ledger prevents the backup (open)

- **Found by:** a model-run test that flipped bits in `ledger.db`.
- **Symptom:** The rebuild fails with "database disk image is malformed". A member with one node must restore an earlier backup,
  although the records on the other pages are intact.
- **Cause:** `salvage_records` reads `records` in one scan, which SQLite aborts at that page.
- **Fix:** None yet.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_ledger_with_an_unreadable_table_page_is_rebuilt` (expected failure)
- **Failed attempts:** None, for lack of time. The rebuild could read each row by its sequence from `copy_of_records`, and omit
  those that fail.
