# A SQLAlchemy subquery read `Amount` for `amount`

- **Found by:** a model-run test of the clients.
- **Symptom:** Both columns of a subquery had the first one's values.
- **Cause:** SQLAlchemy takes quoted names to be case-sensitive, and DuckDB does not.
- **Fix:** The compiler refuses such names in a subquery, a CTE, and a statement that may sort by a bare name. Parameters that differ only in case get distinct names.
- **Cost:** Such a statement needs a `label()`.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_names_that_differ_in_case_are_not_confused`.
