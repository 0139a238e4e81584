# Converting items like columns merged numbers, trimmed bytes and refused JSON

- **Found by:** a model-run test of the fix in `nested_values_loaded_as_null.md`.
- **Symptom:** NumPy's `[840 978]` loaded as `[840978]`, `[" a ", ""]` as `[b"a", NULL]`, `["1,500", 2.5]` as 1500, and the string `"123"` in a JSON field as a number.
  Refused: float32 vectors in JSON Lines, `0.3333333333333333` in a `JSON[]`, and a JSON object as a map.
- **Cause:** Items got all of a cell's forms and its trimming, whether or not they had quotes. The test of JSON numbers counted digits. The source's type, not the value, chose between JSON and DuckDB's syntax.
- **Fix:** An unquoted number has no spaces or parentheses, and says nothing about the separator of quoted ones. BLOB values, in columns too, and ENUM items keep their spaces. Fractions are rounded to a declared FLOAT or DOUBLE item.
  A JSON number is refused only if the parser changes its digits. Each value chooses its syntax.
- **Cost:** One more scan for each number leaf of nested text; not measured.
- **Test:** `tests/unit/loading/test_nested_text.py`
- **Failed attempts:** None.
