# With 160 buckets, the coordinating node evicted its healthy peers

- **Found by:** a model-run test of the data plane.
- **Symptom:** A query with four windows took 20 times as long, and the owner released rows again.
- **Cause:** Each input of a task listed every nondeterministic task behind it, so a request grew with the square of the bucket
  count. The requests overflowed a connection's queue, which counts as a failure of the peer.
- **Fix:** A request lists each execution once.
- **Cost:** None.
- **Test:** `tests/unit/escrow/test_task_inputs.py::test_task_lists_each_execution_behind_it_once`
- **Failed attempts:** None.
