# An escrow kept two rows for each approver of each result, for good

- **Found by:** a model-run test of an old alliance.
- **Symptom:** After 200 analyses over 25 owners were archived, 30 kB of each stayed in `ledger.db`.
- **Cause:** The archive's rule lists kinds, and nothing checked that list when a kind was added. It lacked 17 that grow with analyses, purges or time.
- **Fix:** They are archived once the member has finalized protocol version 7, since a node of 0.6.0 would not search the archive for them.
  An analysis now leaves 0.4 kB.
- **Cost:** A lookup of such a key also searches the archive's indexes.
- **Test:** `tests/unit/ledger/test_record_kinds.py` finds every kind in the source, and fails for one that is neither archived nor exempt.
- **Failed attempts:** None.
