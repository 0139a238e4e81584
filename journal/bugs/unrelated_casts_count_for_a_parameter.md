# Unrelated casts counted as conversions of a text parameter

- **Found by:** a model-run check of the fix for [guessed parameter types](guessed_parameter_types_misjudge_rules.md).
- **Symptom:** Under `matches('^[0-9]{10}$')`, `count(*) / len($accounts)` went to review for an account with a leading zero. So did any division or cast of text beside a lateral `unnest`.
  The upgrade ended such a monitor. 0.6.0 approves them.
- **Cause:** Counts, lengths and `PARTITION BY` passed the parameter on to the division's cast. One opaque operator made each cast of text or to `DOUBLE` count for every parameter.
- **Fix:** Counts, lengths and the clauses that only select rows hold no parameter. A number's cast to a float counts for a text parameter only if it has another conversion.
  For a lateral table function, only the casts in its arguments count for every parameter.
- **Cost:** Two more passes over the nodes of a plan with a lateral table function. Not timed.
- **Test:** `test_text_that_stays_text_is_approved_by_its_format` in `tests/unit/policy/test_typed_readings.py`
- **Failed attempts:** Narrowing the search for a lateral `VALUES` too approved `(VALUES (account), ($p)) c(v) WHERE v = id`, since its outputs do not name the parameters of its rows.
- **Remains:** Any cast of text counts for every parameter if the plan has a `PIVOT` or a lateral `VALUES`, both a `VALUES` and a table function, or an operator that the planner does not know.
  The contract then goes to review, and an approval of 0.6.0 ends. The expected failure is
  `test_cast_of_a_column_beside_lateral_values_converts_no_parameter`. [A later fix](listed_conversions_missed_others.md) covers `round(x, $digits)` and lateral table functions.
