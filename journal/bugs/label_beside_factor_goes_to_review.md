# A label beside a factor sent a float to review

- **Found by:** a model-run test of the fixes for rules on parameters.
- **Symptom:** Under `p >= 500`, `SELECT $p AS threshold ... WHERE cents > $p * 100` with 900.5 went to review, and the upgrade ended such a monitor.
- **Cause:** The planner exempts labels, and the check of the tokens exempts factors. Neither exempted both.
- **Fix:** The tokens also exempt `$p AS name` in the result's outermost `SELECT`, if `name` occurs once and the statement has no CTE, set operation or name that needs quotes.
  Otherwise `WHERE card = name + 4000000000000000000` would pass.
- **Cost:** One more scan of the tokens.
- **Test:** `test_float_needs_a_review_only_if_it_may_round_an_integer`
- **Remains:** `'over ' || $p` goes to review beside a factor, in a CTE or `UNION`, or under a sort by an unselected column, each an expected failure of that test.
  A fix must show that no operator reads the label, and was not tried.
