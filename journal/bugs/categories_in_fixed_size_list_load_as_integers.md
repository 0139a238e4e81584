# Categories in a fixed-size list loaded as integers

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** Polars' `Array(Categorical, 2)` of `EUR` and `USD` became `[3, 5395781]`.
- **Cause:** DuckDB's Arrow scan ignores a dictionary below a fixed-size list.
- **Fix:** Such a list is cast to a variable-size one, as which Parquet stores it anyway.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/unit/loading/test_nested_and_encoded_values.py::test_categories_in_a_fixed_size_list_keep_their_values`
- **Failed attempts:** None.
