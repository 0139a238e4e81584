# A rule with a name that can never match was accepted

- **Found by:** a model-run test of the console.
- **Symptom:** The error for `"customer_name" in contract.columns` suggested `*.customer_name`. That rule, and one with the use `"ouput"`, never matched, and the names left.
- **Cause:** Rules shared their list of known names with table limits, where `*` is a wildcard. Uses were not checked, nor was any but the first comparison in a macro.
- **Fix:** `policy/literals.py` checks the format of each text that a rule compares with a member, table, column, use, hash, user or other name, whatever `intended_names` lists. Only a new policy is checked.
- **Cost:** A stored policy with such a rule must be corrected at its next change. Text that a rule computes is not checked.
- **Test:** `tests/unit/policy/test_literals.py`
- **Failed attempts:** None.
