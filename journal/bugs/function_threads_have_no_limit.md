# A function's threads had no limit

- **Found by:** a model-run reading of the journal, which listed it as unexamined.
- **Symptom:** A function with small stacks started 600 threads. Enough of them would use up the process limit that it
  shares with the node.
- **Cause:** Only its memory was limited.
- **Fix:** The node counts the threads at each check of a job, and stops a function that has over 512.
- **Cost:** A function can exceed the limit between two checks, which are 50 ms apart.
- **Test:** `tests/integration/engine/test_functions.py::test_function_is_stopped_past_its_thread_limit`
- **Failed attempts:** None. `RLIMIT_NPROC` counts all processes of a user, and does not bind root.
