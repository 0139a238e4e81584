# A trace that joined its path went to review

- **Found by:** a model-run test of the fixes for rules on parameters.
- **Symptom:** Under `matches('^[0-9]{10}$')`, `array_to_string(path, ' > ')` went to review, and the upgrade ended such a monitor.
- **Cause:** [Each unlisted function counts as a conversion](listed_conversions_missed_others.md), and this macro calls `list_aggr`.
- **Fix:** Nine more functions are listed. The oracle executes each, and `list_aggr` with each aggregate.
- **Test:** `test_text_function_needs_no_review` and `test_each_text_function_is_executed_and_converts_no_text_unseen`
- **Remains:** Any other function still counts, with expected failures for `to_json`, `map` and `histogram`. `json_contains` parses its text.
  The others, and `list_reduce`, were not tried: the oracle's calls do not show what a later lookup or accumulator converts.
