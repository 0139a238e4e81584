# Set operations compared a text column with a frame's number printed as '47.00'

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** With a frame of the accounts `47` and `47 110`, `INTERSECT` with a text column missed '47', and `EXCEPT` kept it. The header
  `account::TEXT` gave a number column named `account_text`.
- **Cause:** Such integers had the type of an amount, `DECIMAL(18,2)`, so even 47 printed differently. The planner refused that text only in
  a boolean expression, and missed conversions without a cast, as in `concat`.
- **Fix:** They have a type of their own, `DECIMAL(21,0)`, and a draft that converts it to text is refused, whatever then uses the text
  ([since replaced by a refusal of the file](formatted_integer_changes_arithmetic.md)).
  For decimals and floats the rule is inverted: only concatenation may combine their text with a text column. A header also accepts
  `::TEXT` and `::STRING`. The cell ` 47` remains 47, since every CSV cell is trimmed, in a text column too.
- **Cost:** A typed frame's or run's `DECIMAL(21,0)` is refused as text too. So is a `UNION ALL` or `CASE` that merges an attached decimal's
  text with a text column only for display. Each draft with an attached decimal or float is traced once. Alone, a decimal still prints
  with its type's scale, as in a table: `47.5` is '47.50'.
- **Test:** `tests/unit/planner/test_frame_spelling.py`, `tests/unit/loading/test_frame_rules.py`
- **Failed attempts:** The first version missed a number that a lambda captures. Three options were rejected without being built. Refusing
  the file would refuse amounts such as `7 000`. Reading them as text would sort them wrongly. Refusing every attached decimal as text
  would refuse `'Total: ' || sum(amount)`.
