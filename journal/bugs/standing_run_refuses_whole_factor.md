# A standing contract ran with the factor 2.5, but with neither 2.0 nor 2

- **Found by:** a model-run test of the fixes that made rules on parameters fail closed, which had caused it.
- **Symptom:** `max(cents) > $p * min(cents)` with the default 1.5, under a rule that rejects `p > 10`.
- **Cause:** A run's 2 is converted to its default's kind, and only a fraction was exempt as a factor.
- **Fix:** A whole float is exempt too if the rule has the same result for an adjacent float, such as 2.0000000000000004. That fraction passed already, and rounds as much.
- **Cost:** Under a range, 1.0 now passes in `card = $p * total`, [as fractions do](../limits/fractional-factors.md). Under `p in [1, 2]` it goes to review. The check takes up to two more evaluations of the rule.
- **Test:** `test_whole_factor_needs_a_review_only_if_the_rule_passes_no_adjacent_fraction`
