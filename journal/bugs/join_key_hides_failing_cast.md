# A join on a failing cast delivered a count of 0

- **Found by:** a model-run test of SQL, and reproduced on running nodes.
- **Symptom:** With shared keys, an owner-local join or a target of 6,000,000 rows, `ON w.category::BIGINT = t.account_id` matched no row. One DuckDB database, and a run without the reduction, fail.
- **Cause:** The keys were computed under `TRY`, so the target was released or read as empty, and DuckDB then never evaluated the cast.
- **Fix:** Such keys are computed without `TRY`. If that fails, the target is released whole, and the job decides the outcome. The escrow skips no segment by a key that can fail.
- **Cost:** A run whose key fails on a released row releases its whole approved target. `TRY_CAST` avoids that.
- **Test:** `tests/integration/escrow/test_join_keys.py::test_key_that_fails_to_evaluate_refuses_the_run`, `tests/unit/planner/test_escrow_rewrites.py::test_key_that_can_fail_skips_no_segment`
- **Failed attempts:** None.
