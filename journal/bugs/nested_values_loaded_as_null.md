# A list item or struct field that did not fit its type loaded as NULL

- **Found by:** a model-run test of the clients.
- **Symptom:** `[7, 3000000000]` as `INTEGER[]` loaded as `[7, NULL]`. So did bad dates, booleans and UUIDs, and an inner struct with a further key.
  `1e400` became infinity, and items ignored `decimal_separator`, `date_format` and `time_zone`.
- **Cause:** `TRY_CAST` of text to a nested type sets only the failing child to NULL. The items had tests of their own, which were fewer than a column's, and passed on NULL.
- **Fix:** A strict cast splits the text into the same structure with text leaves (`nested_syntax.py`). Each leaf is then profiled and converted by `TextColumn`,
  as a column is (`nested_column.py`). Lists and structs of text in typed sources take the same path. A number without quotes is read with a decimal point.
- **Cost:** Items that no column accepts, such as `nan`, are now refused. Seconds for the client's conversion of an Arrow text column, from single runs on 3 cores of a shared machine:

  | Type | 100 rows, before | After | 200,000 rows, before | After |
  |---|---|---|---|---|
  | `INTEGER[]`, 5 items | 0.11 | 0.15 | 0.99 | 0.94 |
  | `VARCHAR[]`, 3 quoted items | 0.11 | 0.04 | 0.34 | 0.38 |
  | A struct of a decimal, a date and text | 0.10 | 0.25 | 0.90 | 1.73 |
  | `DOUBLE[]`, 5 items, which had no test | 0.10 | 0.19 | 0.89 | 2.88 |
  | `DECIMAL(9,2)[]` with a currency, which loaded as NULL | 0.10 | 0.27 | 0.50 | 1.50 |

- **Test:** `tests/unit/loading/test_nested_text.py::test_nested_text_is_converted_like_a_column`
- **Failed attempts:** DuckDB shares no subexpressions within a lambda, so amounts with a currency took 17 s until each was bound to a name. `DOUBLE[]` took 4.3 s until a number
  that prints as its own text skipped the test of digits. With text leaves, the cast from JSON printed `1.10` as `1.1`, which refused any number beside an escape; numbers are now quoted first.
