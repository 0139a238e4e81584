# Six queries that one DuckDB database answers were refused

- **Found by:** the differential tests. Release 0.4.0 refuses all six too.
- **Symptom:** `execution_failed` or an invalid contract.
- **Cause:** `count(t.*)` over a fragment skips rows of only NULLs, and was refused even if the join cannot match such a row.
  The table has the other causes.
- **Fix:** It is accepted if `LEFT JOIN t` has a condition on both sides that rejects NULLs. The rest is open.
- **Cost:** None known.
- **Test:** `tests/differential/test_known_refusals.py`, `tests/unit/planner/test_bound_constructs.py`
- **Failed attempts:**

| Refusal | Attempt | Result |
|---|---|---|
| Another join order reaches a failing cast | Retry without the optimizer `join_order` | Answers the test. But any failing join would be retried, and a comma join of three tables of 20,000 rows went from 0.01 s to a timeout at 40 s |
| A `DECIMAL(38)` sum overflows in another row order | The same retry, also without `filter_pushdown` and `build_side_probe_side` | Only the latter answers the test, by yet another row order, at the same cost. A fix needs a wider accumulator |
| An owner's filter fails on a row that a join drops | Both retries | The owner fails before the join. Dropping the row would hide a real error, and releasing it would exceed the approved filter |
| `ASOF RIGHT JOIN` beside a lambda | Run it as written | Answers the test, but with an empty left side it had not finished after 15 s |
| `count(t.*)` beside a lambda, with another join | Run it as written | Counts 0 in place of 6, since no column of `t` is released |
| `lag(x ORDER BY k IGNORE NULLS)` | Drop an order that equals the window's | Equals DuckDB's optimized result for `lag` with the default frame. Of 5,000 rows, 1,595 differ with a bounded frame and 4,996 for `lead`. It would accept only a redundant clause |
