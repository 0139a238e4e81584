# A nested comment hid a qualified date call

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A condition with `system/* /* a */ b */.main.date_trunc` selected the wrong rows.
- **Cause:** The pattern ended a comment at its first `*/`.
- **Fix:** The pattern reads tokens.
- **Cost:** None known.
- **Test:** `tests/differential/test_hidden_expressions.py::test_condition_that_runs_as_written_selects_its_day`
- **Failed attempts:** None.
