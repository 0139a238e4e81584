# Arrow's export changed NumPy, Polars and DuckDB values

- **Found by:** a model-run test of contract functions, and a probe of 39 return values.
- **Symptom:** In a function's result, NumPy's `a\0b` became `a`, 2 of `timedelta64[10s]` became 2 seconds, a masked array in a
  cell lost its mask, categories of dates and times lost the time, and a Polars object became its address. A load truncated a
  pandas column of fixed-width bytes, and lost nested masks.
- **Cause:** Arrow ends a fixed-width string at NUL, and ignores a unit's multiplier and a nested mask. Only the loader checked
  categories, Polars frames and DuckDB relations.
- **Fix:** Loads and functions share `model/arrow_exports.py`. Strings and units are converted exactly; the rest is refused.
- **Cost:** One more pass in Python over fixed-width strings and over columns of Python lists. Not measured.
- **Test:** `tests/unit/escrow/test_return_values.py`, `tests/unit/loading/test_nested_and_encoded_values.py`
- **Failed attempts:** Checking a relation in SQL. A function that opens a second DuckDB connection and scans an Arrow table
  ended abnormally in 3 of 10 runs, and in 2 of 10 with 0.4.0, on a loaded machine. That was
  [a separate bug](duckdb_threads_exhaust_function_memory.md).
