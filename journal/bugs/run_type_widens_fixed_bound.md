# A run's type widened a fixed bound of the approved flow

- **Found by:** a model-run test of the fixes for rules on parameters.
- **Symptom:** Under `card BETWEEN $low AND 4000000000000000001` with the default 0, a run with 0.0 delivered larger cards. 0.6.0 refuses it.
  The fix's test found two more: an integer for a decimal default rounded the bound `'2.495'` to 2.50, and a date for a timestamp dropped the time of a quoted bound.
- **Cause:** The [fix for ids above 2^31](run_value_of_another_type_is_refused.md) erased every cast among numbers or times before it compared the flows.
- **Fix:** Besides the casts of a retyped parameter, it erases only those to an integer, a decimal of under 38 digits, or a timestamp.
  If the expression has a text parameter, or a literal that may be a number or time, it erases only those to an integer.
- **Cost:** `amount BETWEEN $p AND 100` refuses a float for an integer default, and the reverse, an expected failure of `test_float_and_integer_run_beside_a_short_bound`. One more scan of each filter.
  Text in any term of the filter, even a date constant, refuses a timestamp for a date and some larger numbers, as 0.6.0 does: the expected failure `test_retyped_value_runs_beside_unrelated_text`.
- **Rejected:** Keeping only the casts of literals of over 15 digits. That misses a column as the bound, and the two further cases.
- **Test:** `test_type_that_widens_a_fixed_bound_is_refused`
- **Remains:** The flows omit the casts in a term that has the parameter: [a run without limits](../limits/fractional-factors.md).
