# A template's `values` admitted substrings

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** With `status IN $statuses` and `values: [inactive]`, the text `inactive` selected `active` too.
- **Cause:** `IN $text` tests for a substring, and the hash does not cover a parameter's type.
- **Fix:** Text does not meet `values` if the SQL searches or indexes that parameter. Only direct uses are found, not one
  through an alias. A rule's `when` still sees text as text: `== ["a"]` does not match `a`.
- **Cost:** One such value must be passed as a list.
- **Test:** `tests/unit/policy/test_conditions.py::test_text_does_not_meet_values_in_place_of_a_list`
- **Failed attempts:** None.
