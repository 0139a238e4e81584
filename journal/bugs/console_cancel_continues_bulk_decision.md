# Cancel did not stop a bulk decision

- **Found by:** a model-run test of the console.
- **Symptom:** The dialog closed, and all 38 contracts were approved.
- **Cause:** The loop did not know of its dialog.
- **Fix:** Closing the dialog stops it, and the inbox lists what was decided.
- **Cost:** None.
- **Test:** `tests/integration/console/test_changing_state.py::test_closing_the_dialog_stops_a_bulk_decision`
- **Failed attempts:** None.
