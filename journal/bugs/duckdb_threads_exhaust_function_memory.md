# DuckDB's idle threads exhausted a function's memory limit

- **Found by:** a model-run test of contract functions.
- **Symptom:** A function that opened a second DuckDB connection and scanned an Arrow table ended abnormally in 3 of 10 runs
  (0.4.0: 2 of 10). In a reproduction with 10 rows on 32 cores, two connections failed in 1 of 30 runs and four in 30 of 30,
  with an exception. Another 2 of 12 runs, with four or eight connections, ended abnormally.
- **Cause:** A DuckDB instance starts one worker thread and four I/O threads per core. Each stack reserves 8 MiB, which
  `RLIMIT_DATA` counts even if unused. With one connection the process had 161 threads and 1,545 MiB of `VmData`. The second
  reached the limit with 148 MiB resident, and `strace` showed allocations failing with `ENOMEM`.
- **Fix:** A function's process sets `SLURM_CPUS_ON_NODE=2`, which DuckDB's `GetSystemMaxThreads` prefers to the core count.
  Arrow already had 2 threads. One connection now means 11 threads and 233 MiB; none of 90 runs with one, two or four failed.
  No limit or filter changed.
- **Cost:** DuckDB in a function defaults to 2 threads, not one per core, so a large query is slower unless the function sets
  `threads`. Not measured.
- **Test:** `test_idle_duckdb_threads_do_not_exhaust_the_memory_limit` in `tests/integration/engine/test_functions.py`
- **Failed attempts:** None. Smaller stacks were not tried: four connections would still exceed the limit of 512 threads.
