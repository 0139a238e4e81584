# The endless large jobs of three analysts block a fourth analyst's large job

- **Found by:** a model-run review of the job limits.
- **Symptom:** The job waits for memory until one of theirs reaches `limits.job_timeout_seconds`.
- **Cause:** Their jobs hold the main and both spare shares of the memory, and no large job is preempted.
- **Fix:** Once all jobs with memory have run for 10 s, one job of a further analyst starts, within a [measured total](../memory-budget.md).
- **Test:** `tests/unit/escrow/test_runaway_requesters.py::test_large_jobs_of_three_analysts_do_not_block_that_of_a_fourth`
- **Failed attempts:** With a third spare share (`exempt_count=2`) the test still fails, because each of the three analysts takes
  one. A fourth would commit 1.75 times `limits.memory_bytes`, which by default exceeds the machine's memory.
