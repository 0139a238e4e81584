# A recursion that only a LIMIT ends never finished

- **Found by:** a model-run test of SQL results.
- **Symptom:** The run computed until the job timeout.
- **Cause:** Generated SQL declared every recursion MATERIALIZED, which DuckDB computes in full.
- **Fix:** A recursion whose rows stream into a LIMIT is not declared so, and is not traced unless a counter bounds it.
- **Cost:** Not measured.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_limit_can_end_a_recursion`
- **Failed attempts:** None.
