# An old key was reported as removed although its rows existed

- **Found by:** a model-run test of table changes.
- **Symptom:** After 500 later loads and any deletion, the error advised loading the rows again.
- **Cause:** A snapshot lists only its last 500 loads.
- **Fix:** For an unlisted load, the node looks for the uploaded rows among the table's rows before the listed loads.
- **Cost:** Such a repetition scans those rows.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_key_beyond_the_load_history_is_refused_only_once_its_own_rows_are_gone`
- **Failed attempts:** None.
