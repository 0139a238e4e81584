# A written cast was refused as an implicit conversion

- **Found by:** a model-run check of the fix for [number parameters](number_parameter_matches_other_accounts.md).
- **Symptom:** `SELECT TRY_CAST(code AS BIGINT) AS number ... WHERE number > $p` was refused with the advice to write that cast. So was a cast in `list_transform`,
  and `code = r.range` beside an unrelated `(VALUES ($p))`. 0.6.0 runs them.
- **Cause:** A cast counted as written if the SQL had `CAST(` at its position. The binder gives an expanded alias the position of its use, and a lambda's cast that of its operand.
- **Fix:** `planner/frontend/implicit_casts.py` binds the statement again with `TRY_CAST` for each written cast, so the strict casts are the binder's. Deletions use it too.
  Table functions get the parameters of a `VALUES` list only if one of them is correlated.
- **Cost:** If a draft casts text to a number beside a number parameter or attachment, its checks take 6.6 instead of 1.2 ms of CPU time per shape, and 59 instead of 18 ms
  for a union of 20 (means of 20, on a busy machine).
- **Test:** `tests/unit/planner/test_attached_numbers.py::test_written_cast_is_accepted_in_an_alias_or_lambda`
- **Failed attempts:** Matching by the operand's position cannot work, since a bound column reference has none.
