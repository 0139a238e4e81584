# A list of converting operations missed others

- **Found by:** a model-run test of the fix for [table functions](table_function_converts_parameter_unseen.md). 0.6.0 has the leak too.
- **Symptom:** A rule rejects `matches("^42$")`. With `"042"`, `nullif($p, 42)` in an argument of `unnest` delivered account 42 without a review.
  Conversely, `unnest(from_json(doc, ...))` and `list_filter(string_split($p, ','), lambda x: x <> '')` sent text that nothing converts to review.
- **Cause:** The binder folds constant arguments, so the plan lacks their casts. Three fixes listed the syntax that may convert, and the parser does not expand macros.
- **Fix:** The default is reversed. A folded argument of a table function or of `len` is bound alone with unknown values, which shows its casts. Any other folded use counts as converted,
  and so does text that reaches a function outside `_TEXT_FUNCTIONS`. A table function's columns hold only the parameters that reach it.
- **Cost:** One bind per folded argument: 2.5 ms of CPU time for one, against 0.3 ms without (means of 20). Under a pattern rule, text with a leading zero goes to review in an unlisted function, such as `unhex($p)`.
- **Test:** `tests/unit/policy/test_parameter_oracle.py` executes 3,127 calls of DuckDB's functions and macros, of which about 160 ignore a leading zero, and places each in one of 13 positions.
  All 13 positions of each call passed once, in 88 s. The old code also missed `quantile_cont(x, ...)` with a folded conversion, and operators that are written as functions.
- **Wrong guess:** That only table functions fold an argument in ordinary SQL: `len([$p])` does too.
