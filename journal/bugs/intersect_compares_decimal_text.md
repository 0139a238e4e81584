# `INTERSECT` compared an attached decimal's text

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** `account::VARCHAR ... INTERSECT SELECT '47.5'` counted 0 rows, and `list_position` gave NULL, where `=` is refused.
- **Cause:** Only an expression of type BOOLEAN counted as a test of that text.
- **Fix:** `INTERSECT`, `EXCEPT` and a function that reduces two texts to a number count too.
- **Cost:** They are refused even if both operands have the same spelling.
- **Test:** `tests/unit/planner/test_frame_spelling.py::test_decimal_prints_as_spelled_or_is_refused`
