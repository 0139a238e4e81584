# An empty list met a template's limits

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** With `min`, `[]` was approved, and `coalesce(TRY_CAST($p AS INT), 0)` selected every row.
- **Cause:** Limits apply to each item. `TRY_CAST` to a scalar also turns any other list into NULL.
- **Fix:** An empty list meets `min`, `max` and `values` only if the SQL just searches it. No list meets them if it may
  reach such a cast.
- **Cost:** More reviews, as for `[]` in `len($p) = 0 OR id IN $p`.
- **Test:** `tests/unit/policy/test_conditions.py`
- **Failed attempts:** None.
