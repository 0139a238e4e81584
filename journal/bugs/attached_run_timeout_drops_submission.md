# `run --attach-run --timeout` exited with 4 and submitted nothing

- **Found by:** a model-run comparison of the command line with release 0.6.0.
- **Symptom:** if the attached run stayed pending beyond the timeout, the command reported that run's id as pending.
- **Cause:** the submission's new timeout also applied to the wait for the attached run.
- **Fix:** the command waits for attached runs without a timeout, as 0.6.0 did, so the exit code 4 again means that a new run exists.
- **Test:** `test_timeout_option_excludes_the_wait_for_an_attached_run` in `tests/integration/api/test_known_issues.py`.
