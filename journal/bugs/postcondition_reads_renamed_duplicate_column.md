# A postcondition read a renamed duplicate column

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** With the columns `n`, `n` and `n_1`, a false test of `n_1` passed.
- **Cause:** DuckDB renamed the second `n` to `n_1`.
- **Fix:** The planner and the escrow give a repeated name a suffix that no other column has.
- **Cost:** None.
- **Test:** `tests/integration/engine/test_condition_order.py::test_postcondition_reads_the_column_of_its_name`
- **Failed attempts:** None.
