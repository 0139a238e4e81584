# A DuckDB relation loaded with other values

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** The largest `UHUGEINT` became -1, a `TIMETZ` lost its offset, and a `BIT` or `VARIANT` became
  its encoding.
- **Cause:** The user's connection exports to Arrow with loss by default.
- **Fix:** Such a column is refused; 128-bit integers only if a value has 39 digits.
- **Cost:** One more scan of a 128-bit column.
- **Test:** `tests/unit/loading/test_foreign_exports.py::test_relation_that_duckdb_exports_inexactly_is_refused`
- **Failed attempts:** None.
