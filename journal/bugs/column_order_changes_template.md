# The requester reordered its columns, and a template returned another one

- **Found by:** a model-run test of the fixes to templates and group sizes.
- **Symptom:** After the requester swapped `country` and `balance` in its share, a template with
  `FROM alliance.accounts t(x, y, z)`, or with a `UNION ALL` of `*`, returned another owner's 200 exact balances.
  0.4.0 has this too.
- **Cause:** The hash sorted the columns, but an `alliance.` table has the column order of its first owner.
- **Fix:** The hash covers [all columns, in order](unhashed_type_changes_template.md).
- **Cost:** If the owners' column orders differ, another first owner gives another hash.
- **Test:** `tests/unit/policy/test_template_columns.py::test_hash_covers_the_order_of_columns_that_are_read_by_index`,
  and `tests/simulation/alliance/test_template_columns.py` with a mutation
- **Failed attempts:** None.
