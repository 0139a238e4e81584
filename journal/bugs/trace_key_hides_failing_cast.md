# A trace, or a failing key of the reduced table, delivered no rows instead of failing

- **Found by:** a model-run test of SQL.
- **Symptom:** With shared keys, a trace from `label::INTEGER` counted 0 rows, and a join on an overflowing product returned none. Without shared keys, both runs fail, as one DuckDB database does.
- **Cause:** The frontier and the owner's key filter were computed under `TRY`. The target was released empty, so the job never evaluated the key.
- **Fix:** The frontier has no `TRY`, and its failure releases the whole target. An owner keeps each row whose own key fails.
- **Cost:** Those rows are released, within the approved flows. Such a key is evaluated twice; not measured.
- **Test:** `tests/differential/test_hidden_expressions.py::test_shared_keys_do_not_hide_a_failing_key`
- **Failed attempts:** Keeping rows only for keys that `can_fail` reports, which omits arithmetic.
