# A runaway job blocked every job that needed more than its first memory limit

- **Found by:** a model-run test of limits and overload.
- **Symptom:** Another bank's job of 4 s showed `computation` until the runaway job was cancelled.
- **Cause:** Such jobs ran again one at a time, with all of the node's memory.
- **Fix:** After a wait of 5 s, a job of each of two other analysts tries with a quarter of that memory. One that needs more
  waits, with the status `queue`.
- **Cost:** Such jobs may use half of `limits.memory_bytes` in addition.
- **Test:** `tests/integration/engine/test_fairness.py::test_endless_memory_retries_of_two_analysts_do_not_block_a_third`
- **Failed attempts:** None.
