# Open: a conversion inside a table function evades a pattern rule

- **Found by:** a model-run test of the fix for casts in lambdas. 0.6.0 does the same.
- **Symptom:** A rule rejects `contract.parameters.p.matches("^42$")`. With `"042"`, SQL that converts `$p` in the argument of `unnest` delivers account 42 without a review: by `cast_to_type`, by a comparison in a lambda, or by `from_json`.
  Rules with `==`, `startsWith` and `endsWith` hold.
- **Cause:** DuckDB folds such an argument while it binds, so the plan lacks the conversion. `parameter_conversions.py` then sees only written casts and the result's type.
- **Fix:** Not attempted yet. JSON functions should count as casts, and a folded argument with a lambda or `cast_to_type` as a conversion to BIGINT and DOUBLE.
- **Test:** `test_implicit_conversion_in_a_table_function_is_found`, an expected failure
