# A row value of a DuckDB relation loaded with other values

- **Found by:** a model-run probe of nested types in relations.
- **Symptom:** Within a row value such as `(1.5, x)`, the largest `UHUGEINT` loaded as -1, and a `TIMETZ` lost its offset.
- **Cause:** The check of a relation's export, which a function's result also passes, did not descend into the type `TUPLE`.
- **Fix:** It does, and refuses such values as it does within a `STRUCT`.
- **Cost:** None.
- **Test:** `tests/unit/loading/test_foreign_exports.py::test_relation_that_duckdb_exports_inexactly_is_refused`
- **Failed attempts:** None.
