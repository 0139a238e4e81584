# DISTINCT aggregates ignored their collation

- **Found by:** a model-run test of SQL results.
- **Symptom:** `list(DISTINCT name COLLATE NOCASE)` kept both cases of a name.
- **Cause:** Workers disabled `distinct_aggregate_rewrite` for speed, and DuckDB applies the collation only there.
- **Fix:** A statement with COLLATE keeps the rewrite.
- **Cost:** Such statements lose that gain in speed; not measured again.
- **Test:** `tests/integration/engine/test_duckdb_defects.py::test_distinct_aggregate_applies_the_collation`
- **Failed attempts:** None.
