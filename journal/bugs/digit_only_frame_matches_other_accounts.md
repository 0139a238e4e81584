# A list of digit-only accounts also matched accounts with leading zeros

- **Found by:** a model-run test of the console.
- **Symptom:** The attached account `47110815` matched the text `0047110815`. With an IBAN in the table, the run failed after the release.
- **Cause:** The list is inferred as `BIGINT`, and DuckDB's `=` converts the text side. It refuses only `<` and `IN (subquery)`.
- **Fix:** `planner/frontend/attached_numbers.py` follows text columns and attached numbers through a draft's plan. It refuses a
  comparison of the two that needs a cast which the binder added, and names both explicit casts. Only an integer gets the
  remedy `::VARCHAR`: see [the reason](varchar_remedy_matches_other_accounts.md).
- **Cost:** The planner cannot tell an inferred type from a declared one, so the rule covers every attachment. Only drafts are
  checked, so approved contracts keep running.
- **Test:** `tests/unit/planner/test_attached_numbers.py`
- **Failed attempts:** The first version missed comparisons inside lambdas, and text that had passed through JSON. Reading such
  lists as text was rejected: `amount > 100` on a frame would then fail, and a frame would differ from a load of its file.
