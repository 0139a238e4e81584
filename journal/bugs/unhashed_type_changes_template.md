# A type outside the hash made a template return exact values

- **Found by:** a model-run test of the fixes to templates and group sizes.
- **Symptom:** A template returned `balance // 10000 * 10000` over a `UNION ALL` with the requester's table, read by `*`,
  a column alias list or a STRUCT field. After the requester reloaded it with DOUBLE for BIGINT, the template returned
  another owner's 200 exact balances. 0.4.0 has this too.
- **Cause:** The hash covered only the columns that it guessed from the SQL's tokens and the plan, and only a part of
  each type. Widths matter too: in DuckDB, a `UNION` with `DECIMAL(38,0)` rounds 12.34 to 12, and one with
  `DECIMAL(18,0)` does not.
- **Fix:** It covers the name, exact type and order of every column of every table that the SQL names
  (`model/hashes.py`), and no longer depends on tokens or the plan. A hash of 0.4.0
  [still covers no column](catalog_change_rebinds_template_name.md).
- **Cost:** Every schema change of such a table needs a review and a new hash, even an unread column or a wider integer.
  So does another list of owners that gives an `alliance.` table another schema.
- **Test:** `test_hash_covers_the_type_of_a_united_column` and `test_hash_covers_the_exact_type` in
  `tests/unit/policy/test_template_columns.py`, and `tests/simulation/alliance/test_template_columns.py` with a mutation
- **Failed attempts:** [Two](catalog_change_rebinds_template_name.md) earlier [fixes](reloaded_share_changes_template.md)
  selected columns, so that a harmless change would keep the hash. Each left a leak.
