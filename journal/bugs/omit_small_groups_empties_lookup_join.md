# `omit_small_groups` emptied a join to a lookup table

- **Found by:** a model-run test of SQL results.
- **Symptom:** Three groups of 300 rows were omitted under the contract's own `min_group_size: 10`.
- **Cause:** Without a policy's limit, every table counted as limited, the lookup table too.
- **Fix:** No table is limited then, and groups are measured by the general rules.
- **Cost:** A contract that 0.4.0 drafted keeps its limited tables, and must be submitted again.
- **Test:** `tests/integration/consent/test_thresholds.py::test_omit_small_groups_never_empties_a_join_to_a_lookup_table`
- **Failed attempts:** None.
- **It returned** with the [one measure of group sizes](../group-size-measure.md), under which a contract's size covers every table. A replay of the
  earlier bugs showed that. Sparing the lookup table would let `accounts JOIN payments GROUP BY name, balance` pass again, since both queries
  have one shape. So the contract is now invalid if a covered table of a join has no subject, no limit and no aggregated column.
- **Remaining limit:** An owner's rule with a size covers all its tables too, and the requester cannot tell it from a table limit.
- **A regression:** That refusal first counted a frame as a second table, and so hit `count(*)` over one table and a frame. A model-run test of the fix found it.
