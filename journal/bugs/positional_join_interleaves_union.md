# A POSITIONAL JOIN paired the rows of a union arbitrarily

- **Found by:** a model-run inquiry into an intermittent failure of the check for [a reused step's row order](reused_step_has_other_row_order.md).
  There, the reference was wrong: DuckDB with two threads swapped the owners in 240 of 1,000 executions, and the nodes in none of 372.
- **Symptom:** With a `UNION ALL` of 3 million rows on the join's left side, 24 of 25 runs on real nodes paired other rows.
  An `alliance.` table on either side, or a union on the right, was paired correctly.
- **Cause:** DuckDB runs the union's branches concurrently, and each takes the right side's next rows. Jobs of 200,000 rows or more
  get several threads.
- **Fix:** A job or task whose SQL has a `POSITIONAL JOIN` uses one thread. 23 of 23 runs were then correct.
- **Cost:** All of that job's SQL runs on one thread; not measured.
- **Test:** `tests/differential/test_positional_joins.py`
- **Failed attempts:** None.
