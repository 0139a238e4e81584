# An upgrade refused a stored result as tightened

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** It had an officer's `min_group_size`, on a join to a lookup table. No release had this bug.
- **Cause:** The separate threshold was added for any unlimited table.
- **Fix:** It is added only for an unlimited table with a subject, which 0.4.0 may have left unmeasured.
- **Cost:** Such a stored result is refused.
- **Test:**
  `tests/unit/policy/test_conditions.py::test_officers_size_is_a_separate_threshold_only_for_an_unlimited_subject`
- **Failed attempts:** None.
