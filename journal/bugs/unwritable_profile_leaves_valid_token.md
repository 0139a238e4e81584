# A failed `token create --output` left a valid token

- **Found by:** a model-run review of the code, and reproduced on running nodes.
- **Symptom:** The command exited 1, and `token list` showed a valid token that nobody had.
- **Cause:** The profile is written after the token is created, and nothing handled its failure.
- **Fix:** The command names the token and revokes it.
- **Cost:** None.
- **Test:** `tests/integration/api/test_command_line.py::test_token_is_revoked_if_its_profile_cannot_be_written`
- **Failed attempts:** None.
