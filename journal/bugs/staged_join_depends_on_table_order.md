# Stages joined two dimension tables first if the fact table was last

- **Found by:** a model-run test of the fixes to the planner.
- **Symptom:** The query of `staged_join_order_is_quadratic.md` still exceeded its disk limit with its FROM clause reversed.
- **Cause:** The table that closes a cycle was chosen by the order of the statement alone.
- **Fix:** The order starts with a much larger table, or with one that no key joins to the same column of itself. That remains a
  guess, since stages are planned without distinct counts.
- **Cost:** Not measured.
- **Test:** `tests/unit/planner/test_join_order.py::test_stages_do_not_join_on_one_key_of_a_cycle`
- **Failed attempts:** None.
