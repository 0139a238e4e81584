# A rule's precondition of 100 rows passed one customer's value

- **Found by:** a model-run test of the documented limits.
- **Symptom:** Under `input.row_count >= 100`, the filter `account_id IN (SELECT 7)` delivered one balance, and no officer saw it.
- **Cause:** An owner counts the rows that it releases, and nothing reported a filter that stays in the escrow.
- **Fix:** The planner lists each table below an operator that is not known to keep all rows, or that is read twice with different filters. If a precondition of the policy counts one, the contract goes to review with a note, and an officer cannot add such a precondition. An expression of only upper bounds is exempt, since it holds for fewer rows too.
- **Cost:** Inner joins, `HAVING` and `LIMIT` need an officer under such a rule or template, and earlier approvals by it end. One memoized planner call per contract that has such a precondition. A weight, as in `sum(balance * (id = 7)::INT)`, drops no row and still passes: only `min_group_size` prevents it.
- **Test:** `tests/unit/planner/test_escrow_filters.py`, and both files `test_condition_warnings.py`
- **Failed attempts:** None.
