# A union of one join in both table orders enlarged groups

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Each customer's balance passed `min_group_size: 50`.
- **Cause:** The branches' sources were merged by position. Under a policy's limit, a branch of unaggregated rows was
  not checked at all.
- **Fix:** Sources are merged for each column, by table name, and in every pairing that a self-join allows. An
  unaggregated branch has the size 1.
- **Cost:** Above 16 pairings, the branches' rows do not add up.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_query_that_shows_single_rows_has_size_one`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
