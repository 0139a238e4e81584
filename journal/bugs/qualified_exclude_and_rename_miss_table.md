# A qualified EXCLUDE or RENAME missed its table

- **Found by:** a model-run test of SQL results.
- **Symptom:** `RENAME (bank_01.ratings.score AS ...)` was ignored, and EXCLUDE was refused.
- **Cause:** Tables get aliases, but the qualifiers in a star's clauses kept the old names.
- **Fix:** They follow the aliases too.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_star_finds_a_qualified_column`
- **Failed attempts:** None.
