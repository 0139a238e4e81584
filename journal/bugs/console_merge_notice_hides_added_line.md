# The console hid a colleague's change of the policy

- **Found by:** a model-run test of the console.
- **Symptom:** It said that only the order of lines differed. Applying then removed a ban, and 110 names were delivered.
- **Cause:** It compared sets of lines, so a line that occurred elsewhere was no change.
- **Fix:** It shows a line diff.
- **Cost:** None.
- **Test:**
  `tests/integration/console/test_changing_state.py::test_merge_notice_shows_a_line_that_the_policy_already_had`
- **Failed attempts:** None.
