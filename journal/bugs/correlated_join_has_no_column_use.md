# A join in a correlated subquery gave its columns no use

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A rule approved a query that returned every value of an `aggregate`-only column.
- **Cause:** Lineage took any `IS NOT DISTINCT FROM` on an outer row's value for a condition that decorrelation had
  added.
- **Fix:** Such a condition has no use only if both sides are provably the same value of the same outer row.
- **Cost:** A stored contract whose SQL gains a use cannot start another run. Planning time was not measured.
- **Test:** `tests/unit/planner/test_use_independence.py::test_result_depends_on_a_column_only_through_its_uses`
- **Failed attempts:** None.
