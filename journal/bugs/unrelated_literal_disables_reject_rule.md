# An unrelated literal disabled a `reject` rule

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** With `reuse == false` in the rule, the country `NO` was read as a Boolean, and an officer could approve.
  No release had this bug.
- **Cause:** The fix for converted parameters used all literals of an expression, and any difference ended the
  evaluation in review.
- **Fix:** Only the terms that name a parameter count. A `reject` rule applies under either reading, and later entries
  still bind.
- **Cost:** None.
- **Test:** `tests/unit/policy/test_conditions.py::test_reject_rule_binds_under_any_reading`
- **Failed attempts:** None.
