# An older policy file replaced a newer policy without a question

- **Found by:** a model-run test of the command line.
- **Symptom:** A file from `policy show` undid every change that another officer had applied since.
- **Cause:** The expected version was read when the file was applied; its `# Version` line was ignored.
- **Fix:** The client refuses a file whose version is older than the current one, unless the two policies are equal. On
  a terminal, the officer can confirm the replacement.
- **Cost:** A script that edits and applies one shown file twice must run `show` again or remove the line.
- **Test:** `tests/integration/api/test_stale_commands.py::test_older_policy_file_does_not_replace_a_newer_policy`
- **Failed attempts:** Sending the line as `expected_version` was rejected: it refuses the current file after a
  restore.
  A model-run test of the first fix found that a comment above the line disabled the check.
