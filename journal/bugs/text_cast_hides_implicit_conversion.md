# A cast to text on the text column bypassed the check of attached numbers

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** `p.account::VARCHAR = s.account` was accepted, and 47 matched `'0047'`.
- **Cause:** The binder drops the cast from text to text. Its own cast to a number takes that position, and so counted as written.
- **Fix:** A cast counts as written only if the SQL at its position names no more text types than its result has.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_attached_numbers.py`
- **Failed attempts:** A test expected a refusal for two lists as well. There DuckDB converts the number, which is exact.
