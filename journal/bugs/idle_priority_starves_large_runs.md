# Other busy processes starved stages and large releases

- **Found by:** a fault run on an [overloaded host](../fault-testing.md#an-overloaded-host), and a model-run test under load.
- **Symptom:** A large run had not finished after 100 s beside two busy processes per core.
- **Cause:** Its workers ran under `SCHED_IDLE`, whose weight is 3, against 1,024 for an ordinary thread.
- **Fix:** Those workers have niceness +8 (weight 172), and other scanners and jobs +5 (335) instead of +10. The stream that
  shares one core with eight busy processes now delivers in 60 to 81 s. The overloaded fault run was not repeated.
- **Cost:** Small runs and revocations compete with large jobs, as below. [Waves](../scheduling.md#niceness-is-not-a-priority) had
  about twice the small runs' latency before `SCHED_IDLE`, and were not measured again.
- **Test:** `tests/unit/workers/test_worker_priority.py`
- **Failed attempts:** At +10 and +13, the stream beside eight busy processes was unfinished after 150 s.

Two nodes on four cores of a shared machine (load average 30 to 62), three runs each. The first two rows alternated. The large run
joins 1.1 million rows of 240 bytes beside eight busy processes. The other columns are medians of 30, beside two endless large runs.

| Small, large workers | Large run, s | Small run, ms | Revocation, ms |
|---|---|---|---|
| +10, `SCHED_IDLE` | over 100 each | 102, 103, 308 | 19, 16, 59 |
| +10, +13 | 50, 49, 49 | 111, 150, 183 | 13, 22, 30 |
| **+5, +8** | 20, 18, 22 | 199, 160, 311 | 30, 22, 39 |
