# The remedy `::VARCHAR` matched another account than the list had

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** With the cast that a refusal named, the listed `47 110 815` matched `47110815`, and `1234.5` matched nothing.
- **Cause:** The cast prints the inferred number, which need not be the file's spelling. The planner sees only a column's type.
- **Fix:** The type now carries that fact. In a frame, `BIGINT` is kept only if every value prints as it is spelled, and other integers are
  `DECIMAL(18,2)` ([now refused](formatted_integer_changes_arithmetic.md)). A draft that compares a text column with the cast of an attached number with a fraction is refused. The remedy is a
  header such as `account::VARCHAR`, which is in the file and so works from every interface.
- **Cost:** One more scan of a CSV frame with integers. `7 000` is `7000.00` in a frame, so `//` no longer truncates it. The refusal also
  covers the decimals of typed frames and runs. A client of 0.6.0 still infers `BIGINT` itself.
- **Test:** `tests/unit/loading/test_frame_rules.py`, `tests/unit/planner/test_attached_numbers.py`
- **Failed attempts:** None was built. [One reader per format](../one-reader-per-format.md) lists the rejected options.
