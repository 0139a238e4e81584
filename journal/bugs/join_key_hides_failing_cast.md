# A join on a failing cast delivered a count of 0

- **Found by:** a model-run test of SQL, and reproduced on running nodes.
- **Symptom:** With shared keys or an owner-local join, `ON w.category::BIGINT = t.account_id` delivered 0. One DuckDB database, and a run without the reduction, fail.
- **Cause:** The keys were computed under `TRY`, so the target was released empty, and DuckDB then never evaluated the cast.
- **Fix:** Such keys are computed without `TRY`. If that fails, the target is released whole, and the job decides the outcome. The keys of traces and of the escrow's segment filters still skip such rows.
- **Cost:** A run whose key fails on a released row releases its whole approved target. `TRY_CAST` avoids that.
- **Test:** `tests/integration/consent/test_join_keys.py::test_key_that_fails_to_evaluate_refuses_the_run`
- **Failed attempts:** None.
