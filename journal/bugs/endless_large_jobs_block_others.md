# Three analysts' endless jobs blocked every other large job

- **Found by:** a model-run review of the known issues.
- **Symptom:** A fourth analyst's large job waited until `limits.job_timeout_seconds`.
- **Cause:** The `memory` queue and the spare memory admit three requesters, and only small jobs' workers were preempted.
- **Fix:** Once every holder of memory has run for 10 s, one job of a requester who holds none bypasses both queues, with a quarter of the budget as its limit.
  The [measured bound](../memory-budget.md) keeps the sum safe, and makes a long job yield. Medium and large workers are preempted like small ones.
- **Rejected:** A spare share for every requester would start dozens of jobs in a wave, as soon as one job had run for 5 s.
- **Remains:** Such jobs also [fill the `disk` and `stages` queues](endless_runs_fill_disk_and_stages_queues.md).
- **Cost:** A job that waits for memory has one more timer per second. Jobs that end within 10 s are admitted as before.
- **Test:** `tests/unit/escrow/test_runaway_requesters.py`, `test_fairness.py::test_endless_jobs_of_three_analysts_yield_to_a_fourth`
