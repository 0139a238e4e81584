# SIGTERM left part of a result in a hidden directory

- **Found by:** a model-run review of the code, and reproduced on running nodes.
- **Symptom:** After `fetch --output` was terminated, `.consentry-*/` kept the rows that had arrived. `audit export` writes its file the same way.
- **Cause:** SIGTERM had no handler, so the temporary directory was not removed.
- **Fix:** SIGTERM acts like Ctrl-C while either file is written.
- **Cost:** The exit code is then 1.
- **Test:** `tests/unit/api/test_outputs.py::test_terminated_fetch_leaves_no_partial_file`
- **Failed attempts:** None.
