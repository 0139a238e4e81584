# A float rounded a wide decimal, or an argument of `unnest`, without a review

- **Found by:** a model-run test of the fixes that made rules on parameters fail closed. 0.6.0 has the leak too.
- **Symptom:** Under `p != 1001`, 1000.0 delivered an adjacent card in `card::DECIMAL(30,2) = $p + 3999999999999999001.0`, and in `unnest([($p + 3999999999999999001)::BIGINT + 2])`.
- **Cause:** Only a decimal with the scale 0 counted as wide, and the plan lacks the casts of a folded argument.
- **Fix:** A decimal with over 15 integer digits is wide if it is a constant, or a cast of a wide number. Folded arguments are bound alone, as for text.
- **Cost:** One bind per folded argument and variant. It was not timed.
- **Open:** [A wide decimal column or computed value](../limits/fractional-factors.md).
- **Test:** `test_no_function_distinguishes_a_float_from_an_integer_unseen`
