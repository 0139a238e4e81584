# `member replace-node` failed if a running node deleted a file

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** It reported ENOENT for a file of another node in the member directory.
- **Cause:** It synced that whole directory, although its two files there are written durably.
- **Fix:** Only `member init` syncs the whole directory.
- **Cost:** None.
- **Test:** `tests/unit/node/test_provisioning.py::test_replacement_opens_no_file_of_another_node`
- **Failed attempts:** None.
