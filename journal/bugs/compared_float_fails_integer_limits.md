# Templates that only compare a float stopped approving after the upgrade

- **Found by:** a model-run test of the fix of [integer limits](float_passes_integer_limits.md), which caused it.
- **Symptom:** With `{min: 900}` and 950.5, the results and schedules of 0.6.0 ended for eight forms, such as `amount >= ($p)`, `NOT $p > amount` and `amount BETWEEN $p AND 9999.99`.
- **Cause:** `policy/parameter_uses.py` listed too few forms of a comparison.
- **Fix:** It also lists parentheses, `NOT`, the tested value of `BETWEEN`, a decimal bound of up to 11 and 4 digits, a following alias, sort order or join. That covers seven of the eight.
- **Test:** `test_type_that_cannot_change_the_result_is_allowed`
- **Open:** `amount BETWEEN $p AND balance`, and arithmetic such as `amount > balance * $p` (`test_float_beside_narrow_columns_passes_integer_limits`).
  A float converts the other operands, so `t.card BETWEEN $p AND u.card` returns more rows for 0.0 than for 0. The tokens do not show which columns fit a float; a fix needs the binder's types.
