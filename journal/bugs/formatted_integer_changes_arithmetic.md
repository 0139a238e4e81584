# One `7 500` in a CSV frame changed `//` and `format` for its whole column

- **Found by:** a model-run test of the fixes to frames.
- **Symptom:** `amount // 1000` was 7.5, and `format('{}', amount)` was '7500.0'. Also, a concatenated decimal was refused in an aggregate or
  window whose `ORDER BY` or `PARTITION BY` had a text column, and a struct's cast could print a decimal unchecked.
- **Cause:** The column had the type `DECIMAL(21,0)`, only to tell the planner that it prints differently from the file. A type also selects
  functions. The check took a call's clauses for operands, and compared only a cast's numbers of fraction types.
- **Fix:** That type is gone. A frame with an integer that may be an identifier is refused, and its header declares `::BIGINT` or `::VARCHAR`.
  Integers with commas, a leading minus or parentheses are amounts, and `BIGINT`. Only a call's arguments are operands. A cast that adds
  text to a value with a fraction counts as printing.
- **Cost:** A file with `7 500`, which the client of 0.6.0 read as numbers, needs an edited header. `1,234,567` prints as '1234567', as from
  that client.
- **Test:** `tests/unit/loading/test_frame_rules.py`, `tests/unit/planner/test_frame_spelling.py`
- **Failed attempts:** `DECIMAL(18,2)` and `DECIMAL(21,0)` each changed some SQL's meaning. An undeclared `BIGINT` matches the account
  `47 110` with '47110'. Guessing from the column's name was rejected without being built: a wrong guess is a wrong match.
