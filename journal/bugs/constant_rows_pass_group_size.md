# Constants that were joined to single rows had no size

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** One row per balance passed beside one large count.
- **Cause:** Only the sources of output columns were measured.
- **Fix:** Rows that a join, a subquery or `unnest` derives from single table rows have the size 1 until they are
  grouped.
- **Cost:** Such a query is refused even if it outputs only aggregates.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_query_that_shows_single_rows_has_size_one`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
