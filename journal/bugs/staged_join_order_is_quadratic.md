# Stages joined two dimension tables on a column with few values

- **Found by:** a model-run test of SQL results.
- **Symptom:** `payer.country = payee.country` was joined first, which has 4.5 billion rows for 150,000 accounts.
- **Cause:** The estimate takes every key to be unique in its smallest table.
- **Fix:** A table that closes a cycle of equalities is joined by all its keys at once, or first to a table of four times its
  rows.
- **Cost:** Such a join may come later than is best; not measured.
- **Test:** `tests/unit/planner/test_join_order.py::test_stages_do_not_join_on_one_key_of_a_cycle`
- **Failed attempts:** None.
