# A replacement that had timed out recreated a dropped table

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** The table was back, with the rows of the failed load.
- **Cause:** "No such table" was true both before its creation and after its drop.
- **Fix:** A repeated load and a drop record a barrier in the catalog. A request whose snapshot precedes it is stale,
  and the error gives the id for a new request.
- **Cost:** Replacing a dropped table takes one more request. The catalog keeps the barriers of the last 1,000 table
  names.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_late_replacement_does_not_recreate_a_dropped_table`
- **Failed attempts:** None.
