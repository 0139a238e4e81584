# `FILTER` did not narrow an aggregate that only a condition read

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Once an officer approved, `guess = (SELECT sum(balance) FILTER (customer_id = 7) ...)` delivered one
  balance.
- **Cause:** The size of one call bound only the outputs that read it.
- **Fix:** It also binds the rows that a filter, a join or a sort compares with it.
- **Cost:** Such a query needs enough subjects that pass the `FILTER`.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_filter_narrows_an_aggregate_that_only_selects_rows`
- **Failed attempts:** Rejected without building it: doing so for every `HAVING` refuses a count of the customers
  without a matching row.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
