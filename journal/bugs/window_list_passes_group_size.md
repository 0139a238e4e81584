# `list` as a window call returned every row under `min_group_size`

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `SELECT DISTINCT list(...) OVER (...)` delivered all balances.
- **Cause:** Only aggregates were tested for collecting values, and a later DISTINCT lost even that result.
- **Fix:** A window call that is not listed as returning one value has the size 1, also as a key of a later grouping.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_query_that_shows_single_rows_has_size_one`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
