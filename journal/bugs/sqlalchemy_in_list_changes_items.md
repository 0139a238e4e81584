# SQLAlchemy's `in_` changed its items, or was refused

- **Found by:** a model-run test of the clients.
- **Symptom:** `in_([date, datetime])` lost the time of day, and `float32(7.5)` matched 7. Lists for tokenized, `UUID`, `UBIGINT` and `BLOB` columns, and in `text()`, were refused.
- **Cause:** The dialect wrote each item as a literal of one type, which SQLAlchemy takes from the column and the first item.
- **Fix:** A list of one type is one list parameter. Any other gets a parameter per item, or beyond 32 items literals of each item's own type, as do tuples.
- **Cost:** A list of text and numbers for a text column is refused. A list parameter counts toward the contract's 256 KB.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_in_list_*`.
- **Failed attempts:** A list parameter alone does not suffice: DuckDB's `IN $list` converts no text to a `UUID` or date, and ignores NULL items, which changes `NOT IN`. A parameter per item stops at 256.
