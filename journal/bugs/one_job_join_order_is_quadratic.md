# A join of 26 MB filled the escrow's disk

- **Found by:** a model-run test of SQL results.
- **Symptom:** One job joined accounts to accounts on `country` first.
- **Cause:** DuckDB has no distinct counts for Arrow inputs.
- **Fix:** A job or task whose joins form a cycle copies its inputs into DuckDB tables, which have them.
- **Cost:** One copy of the inputs, which spills to disk if necessary; not measured.
- **Test:** `tests/integration/engine/test_join_cycles.py::test_job_does_not_start_with_a_key_of_few_values`
- **Failed attempts:** None.
