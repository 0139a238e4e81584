# `system.date_trunc` selected wrong rows if a table had a column named `system`

- **Found by:** a model-run test of SQL.
- **Symptom:** `system.date_trunc('hour', day) = ...` counted 0 rows instead of 17. With a table alias `system`, the method call `system.unit.date_trunc(day)` was invalid.
- **Cause:** The planner removes the qualifier, so that a worker's macro corrects the call. It kept the qualifier if a column had that name, although DuckDB prefers the catalog, and removed any other that began with `system`.
- **Fix:** Exactly the qualifiers `system` and `system.main` are removed, whatever the columns. A condition, which runs as written and was wrong too, runs without the two defective optimizers if it has such a call.
- **Cost:** Such a condition has no filter pushdown; not measured.
- **Test:** `tests/differential/test_hidden_expressions.py::test_every_spelling_of_date_trunc_selects_the_same_rows`
- **Failed attempts:** None.
