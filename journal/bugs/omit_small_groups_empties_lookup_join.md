# `omit_small_groups` emptied a join to a lookup table

- **Found by:** a model-run test of SQL results.
- **Symptom:** Three groups of 300 rows were omitted under the contract's own `min_group_size: 10`.
- **Cause:** Without a policy's limit, every table counted as limited, the lookup table too.
- **Fix:** No table is limited then, and groups are measured by the general rules.
- **Cost:** A contract that 0.4.0 drafted keeps its limited tables, and must be submitted again.
- **Test:** `tests/integration/consent/test_thresholds.py::test_omit_small_groups_keeps_the_groups_of_a_lookup_table`
- **Failed attempts:** None.
