# A corrupt index prevented a node's start

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** The start failed although every record was intact. A member with one node had to back up, restore and run
  `end-recovery`.
- **Cause:** Only a backup or restore rebuilt the database.
- **Fix:** The start rebuilds it if every row and the state pass their checksums, at most one index differs from the table, and no
  index lists an absent row. Of 387 random faults in index pages, 290 were repaired, 82 were harmless, and 15 still prevented the
  start. No repair changed a row, nor did one after any of 1,290 mixes of old and new pages.
- **Cost:** Such a start reads the ledger several times, and needs space for up to three more copies. Not measured.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_start_repairs_each_index_and_keeps_all_rows`, and the two tests after it
- **Failed attempts:** The first version ignored `open_records` as evidence of a lost row, and lost records in 1 of 146 mixes of
  old and new pages.
