# Float sums in stages blocked the coordinating node

- **Found by:** a model-run test of the executor's limits.
- **Symptom:** With 160 buckets and ten rounds of `DOUBLE` sums, the coordinating node answered nothing for 4 s at a time and grew to 780 MiB. The driver
  started a second attempt, and the run had no result after 240 s. With `BIGINT` it took 35 to 42 s.
- **Cause:** Each output has the execution id of every earlier nondeterministic task. The scheduler read all ids of all 160 outputs for each of 160 tasks,
  in one step of the event loop.
- **Fix:** The scheduler groups an output's ids by stage, and equal groups share one object. A task's inputs then cost one lookup per output and stage.
  The run took 28 s beside 38 s for `BIGINT`, on a busy machine. Every node answered within 0.3 s, and the coordinating node had 341 MiB.
- **Cost:** None measured. The messages have the same fields.
- **Test:** `tests/unit/escrow/test_task_inputs.py`
- **Failed attempts:** One digest for all ids of a stage would also shrink the messages. It was not built, since it shows no conflict with the id of a single
  task, which a reader of one bucket has. So a successor still receives every id of every output when it takes a session over.
