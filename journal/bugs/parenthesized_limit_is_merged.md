# Clauses after a parenthesized query were merged with its own

- **Found by:** a model-run test of SQL results.
- **Symptom:** `(... LIMIT 5) OFFSET 3` returned five rows, and `(... LIMIT 3) ORDER BY` was a syntax error.
- **Cause:** DuckDB prints stacked clauses without their parentheses.
- **Fix:** `format_statement` prints the inner query by itself, in parentheses.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_clauses_after_a_parenthesized_query_stay_outside_it`
- **Failed attempts:** None.
