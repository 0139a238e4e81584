# Text that stayed text went to review

- **Found by:** a model-run test of the fixes that made rules on parameters fail closed, which had caused it.
- **Symptom:** Under `matches('^[0-9]{10}$')`, the upgrade ended a recursive trace with `list_append(path, payee)`. About 20 other functions, such as `right` and `regexp_replace`, had the same effect.
- **Cause:** `_TEXT_FUNCTIONS` lacked them and their aliases, so their text counted as converted to a number.
- **Fix:** They are listed. A test executes each listed function with text, number and list operands, and fails if one never ran, or ignored a leading zero and was approved.
- **Cost:** SQL that edits the text itself, as in `ltrim($p, '0')` or `lpad($p, 10, '0')`, needs no review. That holds for `trim` and `replace` too, and in 0.6.0: a rule judges the value, not the SQL.
- **Remains:** `$p COLLATE NOCASE`: the binder folds the operand, so the plan does not show where the value goes. `unhex` is unlisted, since it parses its text.
- **Test:** `test_text_function_needs_no_review` and `test_each_text_function_is_executed_and_converts_no_text_unseen`
