# `LIMIT ALL OFFSET n` failed at every owner

- **Found by:** a model-run test of SQL results.
- **Symptom:** The run was refused as `execution_failed`.
- **Cause:** DuckDB binds that limit as 2^63 - 1, and owners added the offset in BIGINT.
- **Fix:** Owners use the bounded 128-bit sum that stages use.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_offset_without_a_limit`
- **Failed attempts:** None.
