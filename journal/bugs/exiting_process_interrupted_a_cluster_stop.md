# Stopping a local alliance could fail with `FileNotFoundError`

- **Found by:** a model-run repetition of the fault tests on two cores of an overloaded machine. It occurred once.
- **Symptom:** `LocalAlliance.stop` raised `No such file or directory: '/proc/424/stat'` before its round of `SIGKILL`.
  Any test with running nodes could so fail in its teardown.
- **Cause:** psutil turns ENOENT into `NoSuchProcess` only if the file is still missing when it checks again.
- **Fix:** `devtools/processes.py` and the tests' process searches treat both errors as an exit.
- **Cost:** None.
- **Test:** `tests/unit/devtools/test_processes.py`, which forces the result of psutil's second check.
- **Failed attempts:** None.
