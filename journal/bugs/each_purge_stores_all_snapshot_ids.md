# Each purge stored the id of every earlier append again, for good

- **Found by:** a model-run test of an old alliance.
- **Symptom:** After 3,000 appends, each purge of one row left 131 kB in `ledger.db`, and sent that list to every escrow for an hour.
- **Cause:** A purge's record listed all snapshots of 65 days, including those of earlier purges, and was never archived.
- **Fix:** The record lists only the snapshots that no earlier purge has recorded, unless an escrow does not answer. It is archived once it is closed.
- **Cost:** One local lookup per snapshot. The purge itself still reads all versions of those 65 days and names them to each escrow once:
  a result from before the previous purge can hold the newly purged rows, so it must be listed.
- **Test:** `test_ledger_growth.py::test_purge_stores_only_the_snapshots_since_the_previous_one`
- **Failed attempts:** That alone left 26 kB per purge. Each purge's snapshot lists all parts, and snapshots were archived only by their number. Now they are also archived by their age.
