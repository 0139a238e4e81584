# Reuse moved a cast before the join that guards it

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** A query was refused once any contract had saved a step of its table.
- **Cause:** A plan over a saved step flattens CTEs, so DuckDB can evaluate an expression on more rows.
- **Fix:** A run that fails on the data while it reuses a step is computed again without reuse, whatever the expression.
- **Cost:** A run that fails either way takes a second attempt; not measured.
- **Test:** `tests/integration/escrow/test_reused_rows.py::test_run_is_recomputed_if_it_fails_on_the_rows_of_a_saved_step`
- **Failed attempts:** None.
