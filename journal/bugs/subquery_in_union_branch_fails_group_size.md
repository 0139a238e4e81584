# A subquery in one branch of a union refused large groups

- **Found by:** a model-run test of SQL under group limits.
- **Symptom:** Groups of hundreds of rows got `postcondition_failed`. Release 0.4.0 delivered them.
- **Cause:** The other branch's groups needed tested values too, and had none.
- **Fix:** A branch without a subquery counts its own rows in their place.
- **Cost:** Not measured.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_branch_without_a_subquery_has_the_size_of_its_own_rows`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
