# A two-hop `SEMI JOIN` with an inequality was refused

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** `postcondition_failed`, although each hop had 300 subjects. No release had this bug.
- **Cause:** The check counted the subjects of such matches only if `=` tied the tested value to every limited scan of the
  subquery.
- **Fix:** A `SEMI JOIN` has no unmatched rows, so any equality suffices, as it does without the inequality.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_each_hop_of_a_semi_join_with_an_inequality_is_counted`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.
