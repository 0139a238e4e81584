# A union with a subquery in one branch refused large groups

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Groups of 200 subjects got `postcondition_failed`, although 0.4.0 delivered them.
- **Cause:** The subquery's table was paired with the other branch's rows by name, which left the outer table without a
  partner. A correlated aggregate had none either.
- **Fix:** A subquery is paired by name only with another subquery, and a correlated aggregate counts as one.
- **Cost:** None known.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_each_large_branch_of_a_union_with_a_subquery_is_delivered`
- **Failed attempts:** Pairing the correlation key too gave its branch the size 1.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
