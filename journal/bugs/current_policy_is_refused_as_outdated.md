# An edit of the current policy was refused as outdated

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** After a file with a comment above its `# Version` line, every edit of `get_policy().text` was a conflict.
  No release had this bug.
- **Cause:** The node removed that line only at the start of a file, but the client found it among all leading comments.
- **Fix:** The node omits from the text that it returns every line that the client would read, which also covers stored
  policies. Below the first line, a user's own `# Version 3` is an ordinary comment.
- **Cost:** None.
- **Test:** `tests/integration/api/test_stale_commands.py::test_current_policy_text_has_no_outdated_version_line`
- **Failed attempts:** Ignoring a line that the current text also has was rejected: an older file with that line would
  replace newer edits.
