# Jobs within their limits used more memory than the machine had

- **Found by:** a model-run test of earlier reports' leads.
- **Symptom:** With the defaults of a 4 GiB machine, three functions held 5,216 MiB.
- **Cause:** Each function had 2 GiB outside `limits.memory_bytes`, and the supervisor limited each worker, never their sum.
- **Fix:** [One measured bound](../memory-budget.md) on all jobs and scans, and a default of 60% of the machine. The same functions now peak at 3,056 MiB.
- **Cost:** They run one after another: the reproduction takes 39 s instead of 15 s. Each job or scan reads `/proc` once more.
- **Test:** `tests/unit/workers/test_total_memory.py`, `test_functions.py::test_function_that_yields_its_memory_runs_again`
