# A lookup after the grouping gave large groups the size 1

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** EXISTS on an unlimited table refused groups of 100. No release had this bug.
- **Cause:** The fix for constant rows treated the rows of any table as single rows.
- **Fix:** Those of a table without a subject or limit count only beside constants.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_similar_query_over_large_groups_passes`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
