# Cancelling a schedule's only window said that other runs continue

- **Found by:** a model-run check of the console's fixes.
- **Symptom:** The dialog and the run's refusal said so, while the schedule finished.
- **Cause:** Both had one text for every run of a standing contract.
- **Fix:** They say "if it has further windows" and "if any". The texts do not look that up, since a stop can change it at any time.
- **Cost:** None.
- **Test:** `tests/integration/console/test_status_messages.py::test_cancellation_of_a_window_says_that_its_schedule_continues`
