# A `join`-only column was returned through the column that it was compared with

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** GROUP BY, `IN`, `+ 0` or a double EXCEPT returned the values.
- **Cause:** Only `output` crossed a join, and only across a bare equality.
- **Fix:** Every test between two tables passes on how the result shows either side: as a value, a grouping key or a
  statistic other than a count. That includes anti joins, EXCEPT and computed keys.
- **Cost:** A stored contract whose SQL gains `output` cannot start another run. Planning time was not measured. A policy
  that allows only `join` refuses a query that returns the other side as a key; it must list `group`.
- **Test:** `tests/unit/planner/test_use_independence.py::test_result_depends_on_a_column_only_through_its_uses`
- **Failed attempts:** None. A requester can still mark a match with another column of its own table, which the manual
  lists as possible.
