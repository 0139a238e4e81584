# A cycle of joins in another form still filled the disk

- **Found by:** a model-run test of the fixes to the planner.
- **Symptom:** With LEFT JOIN, a flag column, IS NOT DISTINCT FROM or a conservative plan, the query of
  `one_job_join_order_is_quadratic.md` exceeded its disk limit.
- **Cause:** Only inner joins on plain equalities counted as a cycle, but DuckDB normalizes the other forms too.
- **Fix:** Every equality or inequality test between two joined inputs is an edge, wherever it occurs. A conservative plan of
  several tables counts as a cycle.
- **Cost:** More jobs copy their inputs; not measured.
- **Test:** `tests/integration/engine/test_join_cycles.py::test_job_does_not_start_with_a_key_of_few_values`
- **Failed attempts:** None.
