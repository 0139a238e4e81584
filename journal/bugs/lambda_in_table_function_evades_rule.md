# A cast in a table function's lambda evaded a reject rule

- **Found by:** a model-run check of the fix for [guessed parameter types](guessed_parameter_types_misjudge_rules.md).
- **Symptom:** `JOIN unnest(list_transform($p, lambda item: item::BIGINT::VARCHAR))` with a leading zero passed `reject startsWith('411111')`, and delivered the row. 0.6.0 has the bug.
- **Cause:** The binder evaluates these arguments, so their casts are read from the syntax tree. One counted only if it contained a parameter, and this one contains the lambda's variable.
- **Fix:** If a table function has a lambda, each of its written casts counts for each of its parameters.
- **Cost:** A cast of something else in such a call can send the contract to review.
- **Test:** `CONVERTING_STATEMENTS` in `tests/unit/policy/test_typed_readings.py`
