# The requester's reloaded share made a template return exact values

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** After the requester reloaded its `balance` as a DECIMAL, `balance // 10000 * 10000` over
  `alliance.accounts` returned another owner's 200 exact balances. So did `SELECT *` after it added that column. 0.4.0 has
  both.
- **Cause:** The hash covered neither types nor the columns of `*`, and each owner's share affects both.
- **Fix:** It covers the type of each of its columns, without an integer's width or a DECIMAL's precision, and each used
  column of an `alliance.` table. A hash of 0.4.0 [still covers no column](catalog_change_rebinds_template_name.md).
- **Cost:** Such a change needs a new hash, also if it is harmless or comes from another set of owners. The hash depends
  on the plan's column uses, which a later planner must keep for columns without a name in the SQL.
- **Test:**
  `tests/integration/consent/test_template_bindings.py::test_reloaded_share_that_exposes_exact_values_needs_an_officer`,
  `tests/unit/policy/test_template_columns.py`, and `tests/simulation/alliance/test_template_columns.py` with a mutation
- **Failed attempts:** Rejected without building it: a review whenever the united type differs from the owner's. That
  would end the templates of every alliance with mixed types.
  This fix was incomplete, and [hashing all columns](unhashed_type_changes_template.md) replaced it.
