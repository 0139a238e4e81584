# A catalog change after the review rebound a template's name

- **Found by:** model-run tests of the fixes to templates.
- **Symptom:** A template kept approving, with another meaning, after the requester added `id` to `t` in
  `id IN (SELECT id FROM t)`, dropped a STRUCT column named like a table alias or completed its share of an `alliance.`
  table, or after another owner added a column.
- **Cause:** The hash covered only the text. The owner's checks see only today's columns, so they accepted one of two
  bindings, whichever the officer had seen.
- **Fix:** The hash also covers each table's columns whose names are in the SQL (`model/hashes.py`). Its first half is
  unchanged, so the review names the template. The earlier checks stay.
- **Fixed in 0.6.0:** A hash of 0.4.0 records no columns, and matched as before. It now approves nothing.
- **Fixed later,** by [hashing all columns](unhashed_type_changes_template.md): An owner that
  neither requests nor receives the result could rebind a position (`SELECT r.*, ... ORDER BY 3`), a duplicate's generated
  name (`id_1`), or a name that is qualified with an alias that both a table and a subquery have.
- **Cost:** `explain` prints another hash than 0.4.0 did. A new column that has an unqualified name of the SQL changes the
  hash even if no binding changes, and so does any new column under `NATURAL JOIN`, `COLUMNS` or `PIVOT`. A `reject` rule
  with a new hash then stopped matching, until [a later fix](reload_disables_hash_rule.md).
- **Test:** `tests/unit/policy/test_template_columns.py`,
  `tests/integration/consent/test_template_bindings.py`, and `tests/simulation/alliance/test_template_columns.py` with two mutations
- **Failed attempts:** None built. Hashing all columns would end every template at each added column. Treating every
  owner's table as variable, or rejecting old hashes, would send templates to review although nothing changed.
