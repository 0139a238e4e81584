# An unrelated cast sent a valid parameter to review

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `$p IS NULL OR country = $p` beside `length(country)` went to review, as did seven similar forms.
- **Cause:** From an unlisted position, a parameter may reach each operation of its statement.
- **Fix:** A cast or `coalesce` around a parameter is examined alone, and then its position. `IS`, `IN (...)` and `len`
  are listed.
- **Cost:** None known. Unlisted positions still go to review beside such an operation.
- **Test:** `tests/unit/policy/test_conditions.py`
- **Failed attempts:** None.
