# The text of an attached 47.5 was '47.50'

- **Found by:** a model-run test of the fix in `set_operation_compares_printed_number.md`.
- **Symptom:** With a CSV frame of the account `47.5`, `account::VARCHAR = '47.5'` matched nothing, and `SELECT account::VARCHAR` gave '47.50'.
- **Cause:** The planner refused that text only beside a text column, and neither beside a literal nor alone.
- **Fix:** It follows an attached decimal or float until arithmetic makes it a new number. The text of such a value is refused in any test but `IS NULL`, and as a result, also within a longer text.
- **Cost:** The planner sees only types, so typed frames and attached runs are refused too. `format()` chooses a spelling.
- **First fix:** It accepted `LIKE` and concatenation, to keep `amount::VARCHAR LIKE '%.00'` and `'EUR ' || amount`. But `LIKE '%.5'` then missed 47.5, and `'NO' || account` gave 'NO47.50'.
  The SQL does not show which spelling was meant, so both are refused. Three tests of accepted queries now use `format()` or a computed number.
- **Test:** `tests/unit/planner/test_frame_spelling.py`.
- **Rejected:** No scale prints both `47` and `47.5` as spelled. A marker type for such columns would give a file other types as a frame than as a table.
