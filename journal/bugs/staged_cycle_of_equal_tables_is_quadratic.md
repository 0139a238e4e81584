# Open: stages can start a cycle of three similar tables with its worst key

- **Found by:** a model-run review of the fixes to join orders.
- **Symptom:** With `FROM accounts, merchants, payments` of one size, a task read 45,600 rows instead of at most 1,200,
  because `country` was joined first. The result is right, but a large run could exceed its disk limit. Shown in the planner.
- **Cause:** Stages are planned without distinct counts, and neither the sizes nor a self-join identifies the fact table.
- **Fix:** None. Naming the fact table first avoids it.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_join_order.py::test_stages_find_the_fact_table_among_three_tables_of_one_size`, an
  expected failure
- **Failed attempts:** Rejected without building them: guessing from equal column names misjudges `account_id = account_id`,
  and distinct counts would be a new release by the owners.
