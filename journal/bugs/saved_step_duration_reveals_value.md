# The duration of a saved step showed a secret column

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A rule-approved run took 17 s if one person's `aggregate` column passed a test, and at most 0.6 s
  otherwise.
- **Cause:** An unread `CASE` that cannot fail had no use, although it decides whether a costly branch is evaluated.
- **Fix:** Only listed operations without branches leave a column without a use. Any other counts as `filter`. In a safe
  form, the same list binds a subject that allows at most `aggregate`.
- **Cost:** A policy that denies `filter` refuses such a step.
- **Test:**
  `tests/unit/planner/test_released_columns.py::test_saved_column_that_selects_a_failing_value_counts_as_output`,
  `tests/unit/planner/test_failure_disclosure.py::test_counted_secret_subject_cannot_decide_what_is_evaluated`
- **Failed attempts:** Two earlier fixes listed ways to fail. Probes with `LIKE` patterns showed no difference in
  duration; `trim` of a long constant did.
