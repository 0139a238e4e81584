# A rule read a sort code as a date

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `20-12-15`, and a timestamp in the rule's own form, went to review although a rule approved them.
- **Cause:** Text that resembled a date was converted to one fixed format, whatever the rule compared it with.
- **Fix:** Text that equals a literal is read as written. A time takes the form of the rule's literals, and text without
  a four-digit year is no date unless a literal may name one.
- **Cost:** None known.
- **Test:** `tests/unit/policy/test_conditions.py::test_text_in_the_form_of_the_rule_is_approved`
- **Failed attempts:** None.
