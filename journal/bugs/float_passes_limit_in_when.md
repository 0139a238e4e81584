# A float passed a limit in `when`, and matched adjacent cards without limits

- **Found by:** a model-run test of the fix of [integer limits](float_passes_integer_limits.md). 0.6.0 has both bugs.
- **Symptom:** Under `when: contract.parameters.band in [1000, 5000]`, 1000.0 made `balance // $band` deliver exact balances without a review.
  In a standing contract with `run_parameters: {card: {}}`, 4e18 matched 200 card numbers instead of one.
- **Cause:** Only a template's `parameters` stated a kind, and CEL compares numbers by value. `keeps_default_kind` returned for empty limits before it tested for a large float.
- **Fix:** An approving `when` that reads a float or decimal is ambiguous if that value may reach `//` or give its type to `cast_to_type` or `typeof`, or is a float of 2^53 or more.
  Such a float also replaces no default of another kind. The first argument of `cast_to_type` gives no type, so it no longer counts.
- **Cost:** Such a contract goes to review even if the rule's own numbers are floats. A cast, as in `$band::DOUBLE`, avoids that for values below 2^53. The time was not measured: it is two token scans per float parameter of a matching entry.
- **Test:** `test_float_does_not_pass_an_approving_when` and `test_unlimited_value_keeps_a_kind_that_decides_the_precision`
- **Rejected:** Taking the kind from the expression's literals: one float for another parameter would disable the check. Treating each `when` as an integer limit: `amount * $rate` would go to review.
- **Rules that do not match:** A `reject` or `review` rule that a float passes is ambiguous in the same cases (`test_float_does_not_pass_a_rejecting_when`).
  Such a rule may concern other SQL, so it is exempt if it is false without reading any parameter, as under another `template_hash`.
- **Rounded integers:** A small float also rounded a large integer beside it, as in `card = $p + 4000000000000000000`. The planner now binds the SQL again with integers in place of the floats.
  If only the floats make it cast a wide integer to a float, or turn a float into text or a hash, a `when` that tests such a float as an integer is ambiguous.
  That costs a second bind, only for SQL with such an operation: 8.7 ms of CPU time for one `SELECT`, against 0.3 ms (means of 20). It first [reviewed harmless floats](harmless_float_goes_to_review.md).
  `test_no_function_distinguishes_a_float_from_an_integer_unseen` executes DuckDB's functions with 1 and 1.0.
- **Open:** [A factor, a wide decimal column, and a run without limits](../limits/fractional-factors.md).
