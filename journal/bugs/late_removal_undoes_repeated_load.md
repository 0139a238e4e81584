# An undo or drop that had timed out removed a load that was repeated later

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** The repeated load was acknowledged with 100 rows, which disappeared when a paused node resumed.
- **Cause:** The repetition wrote nothing, so the snapshot that the late request named stayed current.
- **Fix:** A repeated load and a drop record a barrier in the catalog. A request whose snapshot precedes it is stale,
  and the error gives the id for a new request.
- **Cost:** A repeated load takes a catalog version. The next change of that table takes one more request.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_late_removal_does_not_undo_a_repeated_load`
- **Failed attempts:** None.
