# A float rounded a text bound of BETWEEN

- **Found by:** a model-run test of the fixes for rules on parameters.
- **Symptom:** `card BETWEEN $low AND '4000000000000000001'` with 0.0 delivered larger cards under integer limits or a rule, also with a text parameter as the bound, and also in 0.6.0.
- **Cause:** The tokens omit a literal's text, and each text counted as a short bound.
- **Fix:** A `BETWEEN` with a float and text as its bounds is no plain comparison.
- **Cost:** A float beside a short quoted bound, such as `'5000'`, goes to review too.
- **Rejected:** Distrusting each `BETWEEN` of a contract that has a float and a text parameter. That reviews `country = $c AND amount BETWEEN $p AND 5000`.
- **Test:** `test_float_needs_a_review_beside_a_text_parameter_as_a_bound` and `test_type_that_changes_the_result_is_refused`
