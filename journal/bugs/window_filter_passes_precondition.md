# `FILTER` on a window passed a precondition

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** `sum(balance) FILTER (account_id = 7) OVER ()` delivered one balance under `input.row_count >= 100`.
- **Cause:** Every window counted as using all of its rows.
- **Fix:** A window with `FILTER` counts as a filter, as an aggregate does.
- **Cost:** Such a contract goes to review. SQL can still weight one row.
- **Test:** `tests/unit/planner/test_escrow_filters.py`
- **Failed attempts:** None.
