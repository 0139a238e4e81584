# Loading a DuckDB relation with the HUGEINT -2^127 raises an internal error

- **Found by:** a model-written test of return values.
- **Symptom:** The load fails, as it must, but with `duckdb.InternalException` and without the column's name.
- **Cause:** The check casts the exported `DECIMAL(38,0)` to text, and DuckDB cannot negate that value. UHUGEINT 2^127 has the
  same bits.
- **Fix:** The check compares the minimum and maximum in Arrow.
- **Cost:** None known.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_refusal_of_a_wide_integer_names_its_column`
- **Failed attempts:** The cast fails alike in SQL and through the relational API.
