# A type that the hash omits changes a template's result (open)

- **Found by:** a model-run test of the fixes to group sizes, templates and loads.
- **Symptom:** A template unites an owner's balances with the requester's table, and rounds them with `//`. The requester reloads its
  column as `DOUBLE`, and receives 200 of 200 exact balances. 0.4.0 has this bug too.
- **Cause:** The hash omits the type of a column that `*` or a column alias list reads from one member's table, and the types of a
  `STRUCT`'s fields.
- **Fix:** None. A template that names the column, outside a `STRUCT`, goes to review.
- **Test:** the expected failure `tests/unit/policy/test_template_columns.py::test_hash_covers_the_type_of_a_united_column`
- **Failed attempts:** None: it was found too late to test a fix. Hashing every used column would also end a template
  whenever an owner adds a column under its own `*`.
