# A drop refused the windows that waited for the table

- **Found by:** a model-run test of a backlog of 24 windows.
- **Symptom:** With a reload 0.2 s after the drop, 13 to 16 windows were refused for good, since the table "does not exist".
- **Cause:** A missing table counted as complete, so the drop notified the requester, and each refusal admitted the next window.
- **Fix:** A missing table with a `declared/` record is incomplete. Its columns are checked after the reload, also for the first window. A drop notifies no requester.
- **Cost:** One ledger read per missing table and request. If the table never returns, windows wait until they expire or the schedule is stopped. A drop at a node of 0.6.0 is not covered.
- **Test:** the scenario `drop_table_while_windows_wait` and its two mutations in `tests/simulation/alliance/test_promises.py`
- **Wrong guess:** The scenario first dropped every table, which hid one mutation: an owner without tables skips the early check of a child's columns.
