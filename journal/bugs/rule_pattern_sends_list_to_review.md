# A pattern in brackets sent every list to review

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `countries.all(c, c.matches("(NO|SE)"))` no longer approved `["NO"]`, as it did in 0.4.0.
- **Cause:** Every literal in brackets counted as the text of a list.
- **Fix:** The argument of `matches` is no value, and a term that tests a list's items does not compare the whole list with
  text.
- **Cost:** None.
- **Test:** `tests/unit/policy/test_conditions.py::test_pattern_or_item_in_brackets_is_no_spelling_of_a_list`
- **Failed attempts:** None.
