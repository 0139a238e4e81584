# Regular expressions misread a rule

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** A misspelled member was accepted beside a comment, in a list with a variable, or under a reused macro variable. `parameters["days"]` counted as every parameter, which refused a schedule's windows.
- **Cause:** Patterns matched only some spellings of an expression.
- **Fix:** Both analyses walk the syntax tree that the CEL library compiles. They also cover map keys, conditionals, `filter`, purposes, and the argument of `startsWith`, `endsWith` and `contains`.
- **Cost:** The library exposes the tree only as a protocol buffer, so `policy/syntax.py` decodes it, instead of a new dependency.
- **Test:** `tests/unit/policy/test_literals.py`, `tests/unit/policy/test_unreviewed_values.py`
- **Failed attempts:** None.
