# `iter_runs` timed out after the run of an only window

- **Found by:** a model-run check of the console's fixes.
- **Symptom:** Before the window's end, `iter_runs` yielded the run and raised `TimeoutError`. Release 0.6.0 ended the iteration.
- **Cause:** Such a schedule now stays active until its window ends, and the iteration waited for the schedule.
- **Fix:** The list of a schedule with one window is complete after its first run.
- **Test:** `tests/integration/console/test_status_messages.py::test_iteration_of_an_only_window_ends_after_its_run`
