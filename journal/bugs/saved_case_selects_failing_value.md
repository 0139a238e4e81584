# A saved step's `CASE` let a secret column select a failing value

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 16 rule-approved runs gave an exact value of a subject with no allowed use, or of an `aggregate` column. An
  unread column chose an interval that a step cannot store, or a date from `VALUES` that no timestamp holds.
- **Cause:** Both operations are listed as total, which holds only for values in range.
- **Fix:** A column without a use counts as `output` if it selects anything but a number, a Boolean or a short literal, or
  shares a condition with a date. In a safe form, the subject cannot select such a value either.
- **Cost:** A policy that denies `output` refuses such a step.
- **Test:** `tests/unit/planner/test_released_columns.py::test_saved_column_that_selects_a_failing_value_counts_as_output`
- **Failed attempts:** Rejected without building it: `output` for every unread expression refuses steps that save
  `upper(kind)` for a later grouping.
