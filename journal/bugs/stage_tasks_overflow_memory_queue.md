# The tasks of one run overflowed the `memory` queue

- **Found by:** a model-run test of the executor's limits.
- **Symptom:** A run in which ten summaries read one join failed in every attempt with "the node is at capacity", and released its rows each time.
- **Cause:** The scheduler started every ready task at once. Ten stages of 128 tasks exceeded the 1,024 waiters that the queue allows one analyst.
- **Fix:** A run has at most 32 started tasks on a node, which is one stage on five nodes. At most four of them wait in the queue.
- **Cost:** None measured.
- **Test:** `tests/unit/escrow/test_task_inputs.py`
- **Failed attempts:** None.
