# A pandas index was dropped if a column had its name

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** After `groupby('id').agg({'id': 'count'})`, the table had the counts and not the ids.
- **Cause:** Arrow exports that level as `__index_level_0__`, which was taken for row positions. An evenly spaced one in
  a Parquet file's metadata was skipped.
- **Fix:** The level loads under that name, unless it equals the column.
- **Cost:** An append of such a frame to a table without that column is refused.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_index_with_the_name_of_a_column_is_kept`
- **Failed attempts:**
  A model-run test of the first fix found that it refused an append whose copied column had been cast to text.
