# A float passed an integer parameter's limits, and changed what approved SQL delivered

- **Found by:** a model-run test of consent.
- **Symptom:** With `values: [1000, 5000]`, the value `1000.0` made `balance // $p` deliver 1.234 instead of 1. With one allowed card number, its float matched four cards.
  Templates of 0.6.0 have this bug. So do its standing contracts, unless the result's types change.
- **Cause:** Limits compared numbers of all types by value. DuckDB's `//` keeps the fraction of a float or decimal, and a float converts a `BIGINT` column to `DOUBLE`.
- **Fix:** `policy/parameter_kinds.py`. A run's value keeps the kind of its default, and a template's value is an integer if its limits are. The exception is a value that the SQL only casts,
  or uses as a whole operand of a comparison, unless it is a float of 2^53 or more. So `amount >= $minimum` still takes 950.5 under `min: 900`.
  If `cast_to_type` or `typeof` may receive it, a decimal also keeps its precision. A run parameter without limits keeps its kind only near those functions and `//`.
  The gateway first converts a run's value that would be refused, if that is exact: 1000.0 to 1000, or 2 to 2.0.
- **Cost:** `amount * $rate` under `{min: 0, max: 1}` sends 0.5 to review until the limits are floats. That change of a policy counts as a loosening.
- **Test:** `tests/unit/policy/test_parameter_kinds.py`, which shows each changed result in DuckDB, and `test_float_does_not_replace_an_approved_integer`
- **Rejected:** Refusing every change of kind: it would end thresholds with cents, and timestamps for dates. Comparing the result's types: a final cast hides the change, and a template has no approved types.
- **What remains:** A template with float limits, time limits or only `max_items` states no kind. It allows each type within its limits, except in the two cases above: large floats and `cast_to_type` or `typeof`.
