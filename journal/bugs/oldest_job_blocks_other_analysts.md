# The oldest long job blocked other analysts' small jobs and the node's scans

- **Found by:** a model-run test of the [memory bound](../memory-budget.md), which caused it. No release has it.
- **Symptom:** Beside a function that held 1,100 of 1,200 MiB, a small job and a scan were killed every 30 s until that function ended.
- **Cause:** The oldest large job was never stopped. Also, a scan that had sent rows was stopped like any other, which repeats its release, and one stopped task
  discarded the work of all later tasks of its stream.
- **Fix:** The oldest yields after 30 s too, and any job yields to a scan that has sent rows. It may then run twice as long. A task without output restarts alone.
- **Failed first:** Doubling alone. The restarted job was the newest, and lost to each of a series of short scans for ever. It now ranks by the time at which it yielded.
- **Cost:** The two runs take 33 and 35 s, and 6 and 8 s on 0.6.0, which exceeds the bound. The long job loses its work. After it has yielded, others can wait for twice
  the time that it lost. If only scans that have sent rows, and jobs within that time, exceed the bound, the newest scan is still stopped.
- **Test:** `tests/unit/workers/test_total_memory.py`, `test_transfer_stalls.py::test_preempted_task_restarts_without_the_later_tasks`
