# A Polars query fails in a contract function (open)

- **Found by:** a model-run probe of libraries' thread pools in the sandbox.
- **Symptom:** `group_by(...).len()` of a Polars frame refuses the run with "the function raised an exception", in 6 of 6 runs.
- **Cause:** Polars calls `epoll_create1`, which the seccomp allowlist lacks, and panics on `EPERM`. 0.4.0 has the same allowlist.
- **Fix:** None. Polars is not in the `functions` extra; Arrow, pandas and DuckDB work.
- **Test:** `test_function_runs_a_polars_query` in `tests/integration/engine/test_functions.py`, an expected failure.
- **Failed attempts:** Polars 2.2.0 also opens epoll descriptors under `POLARS_ENGINE_AFFINITY=in-memory` and under
  `POLARS_MAX_THREADS=1`. A wider allowlist exposes more of the kernel to contract code, and was not tried.
