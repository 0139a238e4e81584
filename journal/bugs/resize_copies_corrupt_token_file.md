# `member resize` copied a corrupt `bootstrap_tokens.json` to every new node

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The command exited with 0 and disabled the old nodes, and no new node started.
- **Cause:** It copied the first source's file without reading it.
- **Fix:** It takes the first valid file, and fails before it disables a node if there are only invalid ones.
- **Cost:** None.
- **Test:** `tests/unit/node/test_resize.py::test_intact_copy_replaces_a_corrupt_token_file`
- **Failed attempts:** None.
