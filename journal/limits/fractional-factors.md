# A float still rounds a large number in three cases

A float converts the integers beside it, so that up to 512 values near 4e18 become equal. [A `when` sends such a float to review](../bugs/float_passes_limit_in_when.md), except in these cases.

| Case | Example | Why it stays |
|---|---|---|
| A float that is only a factor, under a rule that passes it or an adjacent value as a fraction | `card = $p * total` | It binds to the same casts as `sum(cents) > $ratio * count(*)`. Only the rows show whether an integer exceeds 2^53, and no approver reads rows |
| A wide decimal column or computed value | `card * 1.0 = $p + (total - 1.0)` | It has the types of `sum(amount) * (1 + $p)`, since each sum of decimals has 38 digits |
| A standing run with `run_parameters: {p: {}}` | `card = $p + 4000000000000000000` with 0.5 for the default 0 | Every party checks a run's values from the tokens, without a planner. The flows are the same for both types, also for `card <= least($p, 4000000000000000001)`, where no integer selects those cards. A run whose [flows differ by a cast to `DOUBLE`](../bugs/run_type_widens_fixed_bound.md) or [a result's type](../bugs/retyped_result_hides_rounded_bound.md) is refused |

Integer `parameters` of a template, or any integer limit in `run_parameters`, refuse all three. Each is an expected failure, of
`test_float_needs_a_review_only_if_it_may_round_an_integer` or `test_unlimited_value_keeps_a_kind_that_decides_the_precision`.

## Attempts

Each option was built, and evaluated without nodes on `examples/fraud` and the reference analyses that are not held out: 50 analyses with 48 integer parameters.
Each parameter in turn became a float, both whole and with 0.5 added, under a rule that rejects a negative value. The product blocks none.

| Option | Closes | Parameters that it blocks |
|---|---|---|
| Review each float factor | The first case | 1: `$max_delay_hours * 3600` in `rapid_pass_through`. With amounts in integer cents, 3: also `forwarded_payments` and `merchant_outliers` |
| Keep the default's kind without limits too | The third case | 5 refuse a fraction in a standing run: those three, `payee_risk` and `impossible_travel` |
| Count each decimal of over 15 integer digits as wide | The second case | None of the 48, but it reviews `sum(amount) * (1 + $p)`, which 0.6.0 approves |

None was kept. The upgrade would end such monitors of 0.6.0, while each leak needs SQL that computes with a number above 2^53.
The first two are in [`strict_float_factors.patch`](../../bench/alternatives/strict_float_factors.patch).

## Why the check was not undone

Its first version [reviewed harmless floats](../bugs/harmless_float_goes_to_review.md) and [refused whole factors](../bugs/standing_run_refuses_whole_factor.md).
Both had small fixes, and without the check 0.0 selects adjacent cards in `card = $p + 4000000000000000000` under `p in [0]`.
