# A conversion inside a table function evaded a pattern rule

- **Found by:** a model-run test of the fix for casts in lambdas. 0.6.0 does the same.
- **Symptom:** A rule rejects `contract.parameters.p.matches("^42$")`. With `"042"`, SQL that converts `$p` in the argument of `unnest` delivers account 42 without a review: by `cast_to_type`, by a comparison in a lambda, or by `from_json`.
  Rules with `==`, `startsWith` and `endsWith` hold.
- **Cause:** DuckDB folds such an argument while it binds, so the plan lacks the conversion. `parameter_conversions.py` then sees only written casts and the result's type.
- **Fix:** JSON functions count as casts. In a table function's argument, a comparison, `cast_to_type` or a JSON function counts as a conversion to BIGINT and DOUBLE.
- **Cost:** Under a pattern rule, text with leading zeros goes to review in such an argument, even if it stays text.
- **Test:** `test_implicit_conversion_in_a_table_function_is_found`
