# A float still rounds a large integer in two cases

A float converts the integers beside it, so that up to 512 values near 4e18 become equal. [A `when` sends such a float to review](../bugs/float_passes_limit_in_when.md), except in these cases.

| Case | Example | Why it stays |
|---|---|---|
| A fraction that is only compared or a whole factor | `card = $p * total` | It binds to the same casts as `sum(cents) > $ratio * count(*)`. Only the rows show whether an integer exceeds 2^53, and no approver reads rows |
| A standing run with `run_parameters: {p: {}}` | `card = $p + 4000000000000000000` with 0.5 for the default 0 | Every party checks a run's values from the tokens, without a planner. The officer has allowed any number, so separate runs can select each of those cards |

| Option | Result |
|---|---|
| Review a fractional factor too | It closes the first case, and reviews `sum(cents * $rate)` under `rate >= 0`. The upgrade would end such monitors of 0.6.0 |
| Keep the default's kind without limits too | It closes the second case, and refuses 1.5 for the default 1 in `amount * $p`, which 0.6.0 runs |

Neither option was built: both fail closed, at the cost of ordinary SQL. Integer `parameters` of a template, or any integer limit in `run_parameters`, refuse both cases.
`test_float_needs_a_review_only_if_it_may_round_an_integer` has the first case as an expected failure.
