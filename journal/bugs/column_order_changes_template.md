# The requester's column order changes a template's result (open)

- **Found by:** a model-run test of the fixes to group sizes, templates and loads.
- **Symptom:** A template reads `alliance.accounts t(x, y, z)`. The requester, as the first owner, swaps two used columns of its share,
  and receives 200 of 200 exact balances of an owner without a column limit. 0.4.0 has this bug too.
- **Cause:** The hash sorts the columns and omits their uses, while the first owner sets their order.
- **Fix:** None. Name the columns in a template.
- **Test:** the expected failure `tests/unit/policy/test_template_columns.py::test_hash_covers_the_order_of_columns_that_are_read_by_index`
- **Failed attempts:** None: it was found too late to test a fix.
