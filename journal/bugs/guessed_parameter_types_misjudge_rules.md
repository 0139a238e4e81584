# Guessed parameter types sent ordinary SQL to review, and let a renamed number pass

- **Found by:** a model-run check of the fix for [readings without a literal](rule_misses_reading_without_a_literal.md).
- **Symptom:** Under `matches('^[0-9]{10}$')`, `$p IN (payer, payee)` beside `sum(amount)` went to review, and the upgrade ended such a monitor. 0.6.0 approves it.
  A `BIGINT` that a CTE, `card: pan` or a struct named like a text column passed `reject startsWith('411111')` with a leading zero. 0.6.0 has that bug.
- **Cause:** Token patterns guessed the operand's type. For an unknown form they assumed every column type of the statement, so `"4711081500"` also read as `"4711081500.00"`.
- **Fix:** `planner/frontend/parameter_conversions.py` follows each parameter through the bound plan, and collects the types of its casts. An approver asks for them if the contract
  has parameters and its policy reads some. In a lambda or an opaque operator, a cast of any text counts. SQL that no longer binds has the types of all columns.
- **Cost:** One memoized planner call. Tracing takes 0.5 ms of CPU time for one `SELECT` and 6 ms for a union of 20, after a binding of 12 and 109 ms, unless that was
  the planner's latest (means of 20, on a busy machine).
- **Test:** `tests/unit/policy/test_typed_readings.py`, `tests/simulation/alliance/test_parameter_conversions.py`
- **Failed attempts:** Rejected without building it: `ParameterUses._coercion_contexts` alone. It misses a parameter that reaches its comparison through a CTE or `unnest`.
