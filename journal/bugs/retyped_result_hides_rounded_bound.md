# A run that 0.6.0 refused for its result's type rounded a fixed bound

- **Found by:** a model-run test of the fixes for standing runs.
- **Symptom:** Under `SELECT $p AS p, id ... WHERE card IN ($p, 4000000000000000001)` with the default 0 and no limits, a run with 0.0 delivered an adjacent card. 0.6.0 refuses it.
- **Cause:** The flows omit the casts in that term, and the [fix for ids above 2^31](run_value_of_another_type_is_refused.md) ignored result types.
- **Fix:** A result's type may differ only in an integer's width. A run that exchanges a float and another type needs the parent's flows.
- **Cost:** As in 0.6.0, `SELECT $p` refuses 0.5 for 1, and `sum(amount * $p)` 10.25 for the decimal 0.5. These are expected failures in `tests/unit/policy/test_retyped_flows.py`.
- **Rejected:** Refusing each float for an integer default. That refuses runs that 0.6.0 ran.
- **Test:** `test_float_that_changes_the_flows_beside_a_large_integer_is_refused` and `test_float_is_refused_if_another_value_changes_the_flows`
- **Remains:** Without the label, the flows are equal, and the run [delivers that card](../limits/fractional-factors.md), as in 0.6.0.
