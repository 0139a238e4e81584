# A Polars query fails in a contract function

- **Found by:** a model-run probe of libraries' thread pools in the sandbox.
- **Symptom:** `group_by(...).len()` of a Polars frame refuses the run with "the function raised an exception", in 6 of 6 runs.
- **Cause:** Polars calls `epoll_create1`, which the seccomp allowlist lacks, and panics on `EPERM`. 0.4.0 has the same allowlist.
- **Fix:** The allowlist has epoll and `eventfd2`, which only wait on descriptors that the process already holds. The kernel limits epoll
  watches per user, so a function could have used up those of the node. A limit of 64 descriptors bounds it to about 65,000.
- **Test:** `test_function_runs_a_polars_query` in `tests/integration/engine/test_functions.py`.
- **Failed attempts:** Polars 2.2.0 also opens epoll descriptors under `POLARS_ENGINE_AFFINITY=in-memory` and under
  `POLARS_MAX_THREADS=1`.
